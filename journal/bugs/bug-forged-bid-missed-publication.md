# A campaign's forged bid sometimes never reached the publication check

**Found by:** a run of the district tests under load.

**Symptom:** `test_byzantine_validators_alone_and_mixed` lacked its `bad_signature` flag. Its first step alone lacked it in 2 of 16 runs.

**Cause:** The simulated attack, not the validators. Only a site's last accepted bid is checked. The colluders took turns to forge, and lost every
16th batch on purpose. In both runs that was the last round's forged batch, so every published bid was validly signed.

**Fix:** Each colluder forges in every round. On overloaded cores, 1 of 24 runs still had no flag, probably because the sites had left those relays
in the cold first solve. So the test repeats the step at its end; its other steps and its assertions remain.

That let the second step excuse the first. So the test now requires a flag for every forged last bid, and repeats the first step until it has one.
With four districts on three cores, 5 of 15 runs of that step had none: valid bids had replaced all forged ones.

**Test:** The same one.

**Cost:** One more solve in that test.
