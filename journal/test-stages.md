# Overlapping the test stages

**Problem.** The three stages ran one after the other, and nothing recorded which tests were slow. The target is 15 minutes on 32 cores.

All figures are single runs on a 32-core machine that had other work, so they are pessimistic and only roughly comparable.

| Stage | In sequence, 5,790 tests | Overlapped, 6,981 tests |
| --- | --- | --- |
| Units | 271 s | 457 s, beside the next |
| Small districts | 468 s | 415 s |
| Full size | 736 s | 596 s |
| Together | 1,475 s | 1,053 s |

The small districts mostly wait, so the units run beside them at a lower priority. Their distribution by file left one job with 251 s of
campaigns, so jobs now steal work.

**Wrong guess.** The small districts were expected to dominate. The eight full-size tests take half of the time, and one campaign takes 197 s.

**Not done.** The target is missed: with installation and lints, that run took 20 minutes. It used 278 minutes of CPU time, so 32 cores need at least 9.
The full-size tests would have to overlap the other stages. They passed once beside a load of about 20 cores, but one run does not show that
their timeouts hold there.

## Units beside both process stages

The small districts now have 12 jobs, and the full-size tests follow them at once, while the units run at the lowest priority and the lints beside them.
With 8,298 tests and some other load, the whole check took 18.3 minutes, as it did with 6,989 tests: units 527 s, small districts 385 s, full size 621 s.

**Wrong guess.** More jobs were expected to shorten the small districts by a third. They gained 30 s, partly because five jobs each repeated one module's district of two minutes.
The two process stages alone exceed the target. A first run under more load exposed three timing assumptions: a property test's deadline, a checker that dated a block by its finalization,
and a report that counted a late bid as a replay.
