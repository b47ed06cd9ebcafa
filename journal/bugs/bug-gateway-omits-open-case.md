# A gateway could omit an open case

**Found by** the project's own records.

**How it showed.** It read at most 4,096 earlier blocks with flags, and stopped for good at a read error.

**Cause.** Nothing told it whether a case was still missing.

**Fix.** Each outcome has the number of open cases. The gateway reads and retries until it has them all, and `has_history` is false until then. It still says "No quorum", not "Halted", when more than f validators ignore it and at most f report a stall. Its own network could cause the same, and those f could be lying.

**Cost.** One byte in each header. Violations from before the history are no longer listed.

**Test.** `tests/gateway/test_history.py`: `test_open_case_is_found_behind_any_number_of_flags_and_a_read_error`.
