# What the fixes of rules version 5 cost

The fixes added checks to the rounds and let maintenance run during solves. These runs compare 67c76524, before them, with 10316f10.
They show no cost that exceeds the noise, and cannot rule out one of a few percent. [The catch-up's figures](catch-up-under-load.md#at-full-size) have their own entry.

## The re-solve

```
make install
.venv/bin/python -m benchmarks.resolve --solves 8 --sites 400 --validators 31 --seed 9151
```

Nothing was tuned to this seed. The commits alternated, without a warm-up run, on virtual machines with 32 AMD EPYC cores, no AVX-512 IFMA and no other work.
*Steal* is the time that the virtual cores waited for their host, summed over the cores and the whole command. A *round* is the eight re-solves' total time divided by their rounds.
In every run that finished, all re-solves were certified, and all nine schedules passed the central check, within 0.011%.

| Series | Commit | Median, s | Slowest, s | Rounds | Round, ms | A validator's CPU per round, ms | Cold solve, s (rounds) | Steal, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | Before | 0.48 | 1.63 | 95 | 63.5 | 118 | 4.56 (43) | 0.7 |
| 1 | After | 0.59 | 1.66 | 100 | 67.2 | 124 | 3.45 (33) | 8.8 |
| 1 | Before | 0.56 | 1.74 | 101 | 64.3 | 116 | 3.38 (35) | 3.2 |
| 1 | After | 0.58 | 1.61 | 94 | 68.1 | 137 | 3.55 (33) | 10.9 |
| 1 | Before | 0.52 | 1.59 | 98 | 64.0 | 117 | 4.37 (43) | 2.1 |
| 1 | After | 0.53 | 1.64 | 95 | 64.0 | 120 | 3.53 (34) | 1.4 |
| 2 | Before | 0.62 | 3.14 | 105 | 85.1 | 125 | 4.04 (36) | 131 |
| 2 | After | Timed out | | | | | | 1,326 |
| 2 | Before | 0.83 | 1.82 | 92 | 82.5 | 133 | 6.44 (34) | 162 |
| 2 | After | 0.65 | 2.21 | 100 | 79.0 | 129 | 4.64 (44) | 84 |
| 2 | Before | 0.54 | 1.65 | 97 | 67.6 | 118 | 4.42 (44) | 23 |
| 2 | After | 0.95 | 1.71 | 101 | 76.5 | 127 | 3.23 (33) | 45 |
| 2 | Before | 0.59 | 1.65 | 99 | 70.7 | 130 | 3.26 (32) | 63 |
| 2 | After | 0.52 | 1.57 | 95 | 61.2 | 113 | 3.34 (34) | 0.2 |

One run was stopped at a timeout of 100 s, where the others took 50 to 70 s. The host withheld 41% of its cores' time, which is the likely cause, but its log was not kept.

| Median of the finished runs | Before | After | Change |
| --- | --- | --- | --- |
| Median re-solve, series 1 | 0.52 s | 0.58 s | +12% |
| Median re-solve, series 2 | 0.605 s | 0.65 s | +7% |
| Median re-solve, both | 0.56 s | 0.585 s | +4% |
| Slowest re-solve, both | 1.65 s | 1.65 s | 0% |
| Round, both | 67.6 ms | 67.6 ms | 0% |

In both commits a validator's memory peaked at 159 to 161 MB, and it sent 135 to 151 kB per round.

## The 12% of the first series

The first guess was that the new rules need more rounds, or that their blocks cost more. Neither showed:

- `python -m benchmarks.rounds 400:winter:9151 400:winter:9152`, which has no consensus and no timing effects, gave the same number of rounds at both commits for each of its 28 solves.
- With processes, the rounds of one solve vary between runs of one commit. The median re-solve has 7 to 9 rounds in series 1, so one more round moves it by about 12%.
- In series 1 the two runs with slower rounds had the most steal. The four runs with under 2.5 s of steal took 63.5 and 64.0 ms a round before, and 64.0 and 61.2 ms after.

Three alternating runs on four cores of an overloaded machine were too noisy to attribute a cost to any function.
`benchmarks.execute_block --sites 400` gave 3.6 to 5.9 ms for a full round before, and 4.1 to 5.2 ms after.
`benchmarks.resolve --solves 2 --min-rounds 200 --validators 4 --seed 9151 --no-check` gave a validator 56 to 66 ms of CPU per round before, and 61 to 87 ms after.

## Misses

- Every run of both commits missed the targets of 0.35 s for the median and 1.0 s for the slowest re-solve.
- Only one district of 400 sites was compared. 4,000 sites, faults, on/off decisions and a processor with IFMA were not.
