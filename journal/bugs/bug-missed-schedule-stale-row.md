# An agent that was killed at a publication followed the row before it

**Found by:** the clients tester, a model.

**Symptom:** A bakery followed 60 kW while the ledger had 240 kW.

**Cause:** That of [the missed schedule](bug-missed-schedule.md).

**Fix:** The same.

**Cost:** See there.

**Test:** The same.
