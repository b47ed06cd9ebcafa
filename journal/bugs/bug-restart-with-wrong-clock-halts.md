# Two slow clocks of seven halted the ledger after a restart

**Found by** the storage tester, a model.

**How it showed.** Two of seven clocks were 5 minutes slow, and two other validators were down. After one with a slow clock had restarted, no block followed in 70 s.

**Cause.** The last clocks of the absent validators existed only in memory. The restarted one had only bounds for the median, kept its own time within them, and so disagreed with its peers.

**Fix.** Validators no longer keep their peers' last clocks, which differ from one to the next. Each reports the median that it last knew, and an absent validator counts with the clock that is nearest to the median of those reports. `clock.json` keeps the own clock's difference from the median across a restart.

| Option | Fails on |
| --- | --- |
| The median of the connected validators | Three fast clocks of seven [move the ledger ahead](bug-minority-clocks-during-restart.md) for good. |
| Count an absent clock as the earliest | Two slow clocks of seven hold the ledger back. It remains the rule while most validators know no median. |
| Store the peers' last clocks | A successor or a new disk has none, and still disagrees with its peers. |
| Count an absent validator with the remembered median itself | That is fed back with each status, so its errors add up. A real clock does not drift that way. |

**Cost.** None in traffic: a status now states its other times relative to its clock, and is 7 bytes shorter.

**Limits.** If most of a bare quorum come back from a reboot with a newly wrong clock, that looks the same as the others being wrong, and their time counts. So does a slow minority's, if all connected clocks step ahead together while others are absent.

**Tests.** `tests/simulator/test_clocks.py`, `test_bare_quorum_keeps_the_time_whichever_validators_restart`; `tests/health/test_guarded_clock.py`.

**A test that depends on a status's size.** `test_200_rounds_under_mixed_faults_at_20_mbit_per_s_end_within_60_s` allows 2.4 s between two runs of seed 0, and any change of a message's size changes their course. Seeds 0 to 4 gave 1.1, 1.2, 2.2, 3.2 and 4.0 s before this fix, and 3.7, 3.2, 3.6, 1.0 and 2.1 s with it. A first version with 9 bytes more gave 4.3 s for seed 0.
