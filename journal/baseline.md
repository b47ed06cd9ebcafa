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
