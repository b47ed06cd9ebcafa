# The states of on/off plant after an agent has lost its own

**Problem.** Live agents in a trial were killed and their state directories removed. A new agent took each device's initial state, and applied local control for the 50 ms until it had read its rows. That start or stop then counted, and its minimum time bound the row.

- A batch that was planned for 07:30 started at 07:10, and its set-point ended after 50 of 60 minutes.
- A batch of 75 minutes that was 25 minutes into its run got set-points for 90.
- A running boiler was stopped, and later started within its minimum down time.

| Option | Result |
| --- | --- |
| Rely on `is_on` reports | They give no age, so a batch begins a whole new run, and they arrive after the first set-points. |
| Only forbid a start within the first interval | Needed for a first start, but it stops a batch that is running. |
| Choose the states that fit the row in force, with a committed plan for each candidate | 1 of 60 random sites broke a set-point afterwards. The slowest took 26 s of CPU, for three batches. |
| Rank the candidates by their relaxed plans, and commit the best two (chosen) | The same 1 of 60, and 4.6 s. |

Until it has the row, the agent gives such plant no set-points, for at most the rest of the interval.

**Wrong guess.** One pass over the devices is not enough: an engine's state was chosen while a batch still had its initial one.

**Still open.** A row shows only the site's sum. In the failing site, a store and a shiftable load could replace the batch. A curtailable load does so in `test_batch_that_another_load_could_replace_keeps_its_run_after_a_lost_state`, which is expected to fail. An agent that loses its state during a halt has no row, and takes the initial states.
