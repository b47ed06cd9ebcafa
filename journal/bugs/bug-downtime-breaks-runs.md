# Plant is assumed to have run while its agent was down

**Found by** the tester of the live agent, a model.

**How it showed.** A boiler stopped at its revert timeout, and was restarted after 10 s instead of an hour. An oven whose start fell into a downtime ran for 31 to 51 of 900 s, which counted as the day's run.

**Cause.** A restart projects the states along the stored plan, which is right for a gateway that holds the set-points, but not for a device that only the agent writes to. A polled power of 0 was ignored.

**Fix.** The record keeps whether the latest write switched the device on, and when its revert timeout ends. Between each poll and its write, a run that no write has kept up is ended or undone. That also covers a lost link and a paused agent.

Letting every first poll decide needs no record, but a restart within the timeout would then abort a batch that merely pauses, or an engine that is still starting.

**Test.** `test_unit_that_has_stopped_at_its_revert_timeout_keeps_its_down_time`, `test_unit_whose_start_fell_into_a_downtime_runs_its_whole_minimum_time`, `test_batch_that_a_downtime_has_cut_or_skipped_gets_a_whole_run`, and through the gateway `test_first_poll_after_the_revert_timeout_decides_whether_a_unit_is_written_on`.

**Cost.** The record is saved with each write to running plant, every 20 s by default. A batch that has finished under its own control after its timeout gets another run.

**Still open.** A store, zone or windowed load is still assumed to have followed its plan, until it reports its state.

**Failed attempt.** Each write saved the modelled state and the end of the revert timeout, and the first later poll's power counted for the whole time since. The equipment tester, a model, broke that in three ways, each worse than the bug, so it was undone:

| Case | With the attempt | Without it |
| --- | --- | --- |
| A hall's thermostat, at a duty of 20%, is off at the first poll after 3 h | Heated to 29.0 C, at a hard limit of 26 | 20.0 C |
| An older copy is restored without a ledger, while a pump follows its set-point | Its 200 kWh count as delivered, and it is switched off | It keeps 100 kW |
| A crash after 100 s of writes of 0, which were not saved | 12.4 kWh counted, of 1.5 to 1.8 | No estimate |

One poll says nothing about the hours before it. A fix needs the device's energy register or its state. `test_zone_whose_thermostat_is_off_at_the_first_poll_is_not_assumed_to_have_left_its_band` and `test_polled_power_that_the_plan_explains_does_not_finish_a_load` keep the first two cases.

**Expected failure.** `test_controlled_load_that_a_downtime_has_stopped_gets_its_energy_later` in `tests/site/test_issued_states.py`.
