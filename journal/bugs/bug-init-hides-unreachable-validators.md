# With a handover file, a successor's `init` blamed its keys for unreachable validators

**Found by** the tester of the handover file, a model.

**How it showed.** A successor's proposal had been applied, and no validator was reachable. `validator init --owner-key` said that no validator of the district has its signing key. Without `genesis.handovers` it listed the failed connections.

**Cause.** It took any proof as an answer of a validator, although the file's proofs may predate the seat.

**Fix.** It reports the failed read unless the proofs give it a seat (`cli/validator.py`).

**Test.** The end of `test_last_founder_is_replaced_only_with_a_handover_file` in `tests/deployment/test_live_successors.py`.
