# A backdated joiner that stayed silent opened a false case

- **Found by** the bills tester, a model.
- **Symptom.** A join named a final day, and the joiner's queue arrived only after its first open day was final too. The next final run opened `feeder_gap` with exactly the joiner's late energy, although all meters were true.
- **Cause.** The gap tests dropped the correction only of a term that no monitor knew. After one final day the joiner was known, so its energy from before the approval counted as a correction of tested time.
- **Fix.** A term that is silent when the tests first see it is *lost* until its readings resume, like a meter without opening registers. Its slack is spent, and its late energy corrects no test.
- **Test.** `test_join_that_names_a_final_day_refunds_the_neighbours_and_opens_no_case`, with silent days. A first version passed without the fix: its joiner's connection was so large that the slack covered the correction.
- **Cost.** The late readings of that first silence are tested only against the connection's limits.
