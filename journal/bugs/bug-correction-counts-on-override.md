# Corrections buy relief from an overridden device

**Found by** the tester of a live district's record, a model.

**How it showed.** An override ended 2 s before its interval. The mean was 1,329 to 1,333 kW under a limit of 1,300, with flexibility unused.

**Cause.** A correction's bid fixed a device only if its override lasted to the interval's end.

**Fix.** It fixes every device whose override is in force at the correction's start.

**Test.** `test_correction_offers_nothing_of_an_overridden_device`.

**Cost.** What the device could change after its override is left to a further correction.
