# The simulator blamed a successor for lacking its predecessor's votes

**Found by:** a sweep, `python -m tests.simulator --handover --seeds 930002`.

**Symptom:** "validator 0 trusts its disk although validator 2 showed a lost vote".

**Cause:** The checker keeps votes by seat. Those votes had the predecessor's signature, so the successor was right to ignore them.

**Fix:** Only votes from the first view of a host's first committee on can be lost.

**Test:** That seed.
