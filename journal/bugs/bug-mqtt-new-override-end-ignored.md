# A new end of an override was taken for a second delivery

**Found by:** the sites tester, a model.

**Symptom:** After a power cut the equipment ended its override, and the freezer stayed at 0 kW.

**Cause:** A restored broker reuses packet identifiers, and all ends have the same payload, so the [log of
deliveries](bug-broker-crash-revives-override.md) had the new message's digest.

**Fix:** An end always applies, as in 0.2.0. If the broker then repeats the override that it ended, that override applies
again. Other repetitions are still ignored.

**Cost:** If a restored broker repeats an old end, but not the override that followed it, that override ends early, as in
0.2.0. The agent receives the same bytes in both cases, so no rule can get both right. The new end is the likelier case,
since a repetition needs a snapshot of the broker while the end was queued.

**Second fix:** An override may have an `id`, and an end that names one applies only to that override. A sender that uses
identifiers has neither fault. Ends without one stay ambiguous, since nothing distinguishes them.

**Test:** `tests/deployment/test_live_faults.py`, `test_overrides_that_a_restored_broker_has_queued`. Its case `repeated
end` uses identifiers.
