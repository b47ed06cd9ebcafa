# An exchange that named a final day dropped the new meter's queue

- **Found by** the bills tester, a model.
- **Symptom.** A meter was exchanged at 20:00, and the old gateway repeated its last value, so the day became final. Both owners then signed the record, and the command exited 0. The new meter's readings before midnight were rejected as replays, and 800 kWh stayed unbilled in a `feeder_gap` case.
- **Cause.** `find_start_ms` raised every start to the first open day, and refused a record with registers.
- **Fix.** The new installation starts at the record's time if the old meter has counted nothing since and its closing registers are known. Those refund any estimate, so nothing is billed twice. The new meter's energy in final days is late energy, as a backdated joiner's is. Without opening registers, its first reading stands in for them.
- **Tests.** `test_exchange_that_names_a_final_day_bills_the_new_meters_energy_once`. `open_days.install_meter` now accepts a final day without opening registers, so the test of that refusal covers only `remove_meter`.
- **Cost and limits.** The old installation is stored as ending with the final days, so it overlaps its successor. Without opening registers, the time up to the first reading is not billed if it is final. That is read from the code.
- **After a ruling.** If a ruling had charged the gap before the record, the liable site paid twice.
- **Reverted attempt.** The final runs remembered each restitution for 70 days, and the balance's late energy from before the ruling refunded it first. The money tester, a model, then backdated a neighbour's join to before a theft. That refunded 62.49 of the thief's 109.21, so the theft paid.
  A first interval for each restitution would not suffice: a restitution also excludes the balance's steady error, and late energy can be part of that.
- **Second reverted attempt.** A [kept restitution](bug-ruling-empties-other-case.md) has the intervals of its doubt, and the late energy of those intervals refunded it, counted evenly from the record's time to the end of the final days.
  Energy that began before the doubt counted only above twice the band of the meters' errors, since no steady error can contain that. Subtracting the steady error that the ruling had excluded was rejected: a check meter that reads low hides part of the joiner's energy in it.
  Its tests had only constant loads. The money tester, a model, broke it in both directions on four validators:

  | Net `restitution` | True | With the attempt | Without |
  | --- | --- | --- | --- |
  | A thief, whose neighbour's join states 18:00 but who draws from 21:00, after the ruling | 71.00 | 27.28 | 71.06 |
  | A site whose meter was exchanged at 16:00, and whose load ends at 18:00 | 0 | 96.23 | 142.03 |

  In the first case the theft paid, and the neighbours lost 40.77. That is worse than the bug, whose victim can get an adjustment.
- **Still open.** A fix has to date late energy. The final days keep neither a balance's residuals nor a later meter's readings, so that needs new state. The residuals are the safer source, since a thief's partner signs its own record and readings.
  Expected failures: `test_backdated_exchange_refunds_the_restitution_for_its_energy`, and two cases of `test_backdated_join_leaves_a_thief_the_cost_of_its_theft`. `test_backdated_join_refunds_no_restitution_for_energy_outside_its_gap` fails with the attempt.
