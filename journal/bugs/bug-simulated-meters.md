# Simulated meters signed late, or disagreed with each other

**Found by** the reader of the project's history, a model.

**How it showed.** Between solves, the launcher's meters signed nothing while an earlier reading was unsaved, as during a halt. In a trial, a share
that could not reach the network's share followed new set-points, while its feeder's check meter went on with the old ones, as in a theft.

**Cause.** The launcher advanced the meters only in a solve or when it skipped time. The network's share knows only the powers that it is told.

**Fix.** The launcher also advances them while readings are unsaved. A trial's building changes its power once the network's share has acknowledged it.

**Rejected.** Delaying the network's meters until every share has reported. A stopped machine cannot be told from one that is cut off, so
stopping any machine would silence the grid's meter.

**Cost.** While a share cannot reach the network's, its buildings keep their last plan, and deviate from newer rows.

**Test.** `tests/simulation/test_simulated_meters.py`. The trial's test gave the two shares different powers without any report; it now loses the second of two reports.
