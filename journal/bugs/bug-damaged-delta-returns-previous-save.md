# One damaged delta slot returned the previous save

**Found** in [a fault test](../faults-in-new-services.md), and reproduced by the reviewer, a model: one flipped bit returned save 3 of 4, so a confirmed override was lost silently.

**Cause.** Each save went to one of two slots, so damage to the later slot looked like a torn write. The base had no checksum either: after a flipped digit no slot matched it, and the outdated base was returned.

**Fix.** A save overwrites both slots, one after the other. The base's nonce ends with a checksum, and a mismatch stops the agent with a remedy. Files of release 0.4.0 open unchanged.

**Cost.** Two synchronous page writes per save instead of one, and so twice the wear of a flash card by deltas.

**Test.** `test_one_flipped_bit_never_gives_another_content` in `tests/site/test_delta_files.py`.
