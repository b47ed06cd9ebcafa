# The baseline

The tag `baseline` is commit b44c3ce, the first that runs the whole job at full size: 400 sites, 31 validator
processes with TLS and synced logs, meters, drift and leader change. Every validator checks every signature, and the
exchange is the starting algorithm. Later versions are measured against it with `python -m benchmarks.resolve`, which it
contains.

## Acceptance runs

On a 32-vCPU AMD EPYC virtual machine that other work kept at a load average of about 30, so these times are upper
bounds. Each schedule was checked by `python -m tests.oracle`, which reproduces the reference optima to the cent.

| Run | Rounds | Time | Largest cost gap |
| --- | --- | --- | --- |
| `winter-400`, 8 solves | 57 cold, 17-23 warm | 13.5 s cold, 3.3-9.3 s warm | 0.0066% |
| `summer-400`, 8 solves | 59 cold, 17-25 warm | 15.5 s cold, 3.4-6.3 s warm | 0.0067% |
| `winter-400 --min-rounds 200` | 201, with 80,360 submissions | 47.1 s | not checked |

The full-size tests in `tests/district` passed on it: a 2 MW load step and its repayment, the leader killed in a solve,
10 validators down with a tenth of the sites silent, and a halt with 11 down that ends when one returns.

## What went wrong on the way

- **78,000 submissions instead of 80,000.** The first guess was late sites. The shortfall was exactly five rounds' worth:
  under load the leader's deadline passed before any acknowledgement arrived, and it closed the round empty. It now
  waits while most bids are unacknowledged, and the minimum counts full rounds.
- **Signatures were not the main cost.** A prototype's bare round was 85% signature checks. In the whole system, with 31
  validators on one machine, executing the block took 52 of 167 ms, more than the 400 signatures.

## Against later versions

Three alternating runs each, on an otherwise idle 32-vCPU AMD EPYC virtual machine, with `--seed 61`. Every schedule passed
its check. With 20 re-solves the p99 is the maximum.

| Figure | `baseline` | a3e2164 |
| --- | --- | --- |
| Re-solve p50, s | 2.74, 2.84, 3.06 | 0.60, 0.60, 0.61 |
| Re-solve p99, s | 4.87, 3.75, 4.36 | 0.82, 0.86, 0.99 |
| Median rounds | 16, 17, 17 | 8, 7, 7 |
| Cold solve, s | 9.26, 8.32, 8.48 | 2.26, 2.31, 2.38 |
| Largest cost gap | 0.012% | 0.014% |
| 200 forced rounds, s | 33.78, 31.58, 31.39 | 14.98, 14.13, 13.77 |

About half of the gain is fewer rounds ([exchange-algorithm.md](exchange-algorithm.md)), and half is cheaper ones
([round-latency.md](round-latency.md)).

### e0d51f1

The same method with `--seed 291 --season autumn`, for which both commits generate identical scenario files: `--solves 20`, and
then `--solves 0 --min-rounds 200`. No solve failed, and every schedule passed its check.

| Figure | `baseline` | e0d51f1 |
| --- | --- | --- |
| Re-solve p50, s | 2.43, 2.38, 2.59 | 0.40, 0.50, 0.59 |
| Re-solve p99, s | 3.37, 3.52, 4.33 | 0.58, 0.71, 0.83 |
| Roll p50, s | 3.12, 2.98, 3.09 | 0.41, 0.52, 0.63 |
| Drift solve p50, s | 2.25, 1.79, 2.06 | 0.39, 0.49, 0.55 |
| Median rounds | 15, 14, 14 | 6, 5, 6 |
| Cold solve, s | 8.51, 7.72, 8.68 | 1.87, 1.66, 2.65 |
| Cold solve, rounds | 49, 49, 49 | 29, 27, 30 |
| Load step to schedule p50, s (8 and 5 steps) | 128, 127, 129 | 10.4, 10.4, 10.6 |
| Largest cost gap | 0.012%, 0.012%, 0.012% | 0.015%, 0.020%, 0.012% |
| Largest peak memory of a validator, MB | 130, 129, 129 | 99, 99, 100 |
| 200 forced rounds, s | 31.98, 30.55, 34.80 | 11.52, 16.12, 15.51 |
| Median validator's CPU per forced round, ms | 125, 117, 116 | 42, 45, 45 |
| Median validator's traffic per forced round, kB sent / received | 461 / 363, 462 / 363, 463 / 364 | 118 / 82, 118 / 82, 118 / 82 |
| Site hosts' CPU per forced round, ms | 434, 408, 470 | 448, 492, 488 |
| Time that the vCPUs waited for the host in both commands, s | 17, 1, 532 | 1, 234, 257 |

By the medians of the three runs, a re-solve is 4.9 times as fast, and 200 forced rounds are 2.1 times as fast. The host was contended
in the last three of the six runs, two of which are e0d51f1's; the uncontended run also misses the 10 s target for 200 rounds.
The sites' CPU time per round did not improve. The 20 re-solves are not the same ones: 9 were rolls on `baseline`, and 5 or 6 on
e0d51f1.
