# An exchange that named a final day dropped the new meter's queue

- **Found by** the bills tester, a model.
- **Symptom.** A meter was exchanged at 20:00, and the old gateway repeated its last value, so the day became final. Both owners then signed the record, and the command exited 0. The new meter's readings before midnight were rejected as replays, and 800 kWh stayed unbilled in a `feeder_gap` case.
- **Cause.** `find_start_ms` raised every start to the first open day, and refused a record with registers.
- **Fix.** The new installation starts at the record's time if the old meter has counted nothing since and its closing registers are known. Those refund any estimate, so nothing is billed twice. The new meter's energy in final days is late energy, as a backdated joiner's is. Without opening registers, its first reading stands in for them.
- **Tests.** `test_exchange_that_names_a_final_day_bills_the_new_meters_energy_once`. `open_days.install_meter` now accepts a final day without opening registers, so the test of that refusal covers only `remove_meter`.
- **Cost and limits.** The old installation is stored as ending with the final days, so it overlaps its successor. Without opening registers, the time up to the first reading is not billed if it is final. That is read from the code.
- **After a ruling.** If a ruling had charged the gap before the record, the site paid twice, and its neighbours got the refund. The final runs now remember each restitution for 70 days, and late energy from before it refunds that first, up to its amount (`restitution_refunds.py`).
  The late energy has no times, so its part before the ruling is taken by the number of intervals. An uneven load can therefore leave a part of the refund to the balance's pool, or take too much from it. Test: `test_backdated_exchange_refunds_the_restitution_for_its_energy`.
