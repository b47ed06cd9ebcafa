# Failing corrections kept every other solve waiting

**Found by** the history tester, a model. Corrections of nested feeders failed back to back for 231 s, and an agent that had returned waited 143 s for its solve.

**Cause.** A due correction always had priority. A failed one gives up only the limit that it names, and one that times out gives up none, so the next was due at once.

**Fix.** After a failed correction, a due solve of any other kind goes first, and does not give way. The times of the last failure and of the last other solve were already in the state.

**Cost.** The correction of another limit can then wait for one solve.

**Tests.** `tests/market/test_failing_corrections.py`.
