# Plant is assumed to have run while its agent was down

**Found by** the tester of the live agent, a model.

**How it showed.** A boiler stopped at its revert timeout, and was restarted after 10 s instead of an hour. An oven whose start fell into a downtime ran for 31 to 51 of 900 s, which counted as the day's run.

**Cause.** A restart projects the states along the stored plan, which is right for a gateway that holds the set-points, but not for a device that only the agent writes to. A polled power of 0 was ignored.

**Fix.** The record keeps whether the latest write switched the device on, and when its revert timeout ends. Between each poll and its write, a run that no write has kept up is ended or undone. That also covers a lost link and a paused agent.

Letting every first poll decide needs no record, but a restart within the timeout would then abort a batch that merely pauses, or an engine that is still starting.

**Test.** `test_unit_that_has_stopped_at_its_revert_timeout_keeps_its_down_time`, `test_unit_whose_start_fell_into_a_downtime_runs_its_whole_minimum_time`, `test_batch_that_a_downtime_has_cut_or_skipped_gets_a_whole_run`, and through the gateway `test_first_poll_after_the_revert_timeout_decides_whether_a_unit_is_written_on`.

**Cost.** The record is saved with each write to running plant, every 20 s by default. A batch that has finished under its own control after its timeout gets another run.

## Stores, zones and windowed loads

**How it showed.** A shiftable load of 100 kWh whose hour fell into a downtime got none of its energy.

**Fix.** With each write, the record keeps the modelled state and the end of the revert timeout. A poll after that projects the state from there: along the written set-point, and then along the polled power. A later report replaces that start. Correcting the stored plan backwards was not possible, since the issued set-points are kept only as long as a measurement can be dated.

One poll says little about a thermostat. Its full power for ten hours would put a freezer far below its band, so a zone's own power takes it to the band's edge at most.

**Test.** `test_controlled_load_that_a_downtime_has_stopped_gets_its_energy_later` and the three tests after it in `tests/site/test_issued_states.py`.

**Cost.** The record is saved with each write of a power other than 0, unless the device's state is polled. The device's own control is only estimated: a zone whose thermostat is off at the poll counts as off throughout.
