# `statement` kept a base that the ledger had dropped

**Found by** a tester, a model.

**How it showed.** `statement` rejected correct bills after a slow clock's first reading. A test showed the same after a meter's first heat value.

**Cause.** It had its own rule for turning accepted readings into spans, which two fixes of the ledger's rule had left behind.

**Fix.** It runs the ledger's functions (`advances.py`, `held_spans.py`) on the site's readings, including the refused ones, and imposes the ledger's verdicts. If a bill differs, it reads all readings of that interval and its neighbours before it reports the difference.

**Since then.** The [statement of final bills](../statements.md) runs the ledger's measurement on pages of the accepted readings, and needs no replay of verdicts.

**Cost.** Such an interval is read twice.

**Test.** `tests/audit/test_statement_faulty_meters.py`.
