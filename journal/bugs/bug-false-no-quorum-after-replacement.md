# Agents reported `no_quorum` after validators were replaced

**Found by** the operator tester, a model.

**How it showed.** Two of four validators were replaced within one interval. Two of eight agents reported `no_quorum` until the next solve, although all validators were healthy.

**Cause.** An idle agent learns of a handover only if it loses a connection by it. Its monitor kept polling the replaced validators.

**Fix.** If some validators answer but no quorum does, the monitor reads a header, which brings the handovers, and polls again (`client/monitor.py`).

**Cost.** One more read per poll while a quorum is missing.

**Test.** `test_monitor_follows_replacements_before_it_reports_no_quorum` in `tests/deployment/test_live_successors.py`.
