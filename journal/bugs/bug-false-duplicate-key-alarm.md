# One faulty validator made honest ones report `duplicate_key`

**Found by** the guards tester, a model.

**Cause.** A validator with a low seat accepted fewer than `f + 1` witnesses, since a second process dials only lower seats.

**Fix.** The problem needs `f + 1` witnesses, or the validator's own probe of its address. The copy still reports itself by that probe, and each witness lists the name under "Validators that run twice".

**Cost.** The original process in one of the first `f + 1` seats no longer reports its copy.

**Test.** `test_one_peer_cannot_raise_the_duplicate_key_alarm`.
