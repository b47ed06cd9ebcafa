# Figures of earlier releases

These workloads were last measured before release 0.4.0, most of them on 0.2.0, and the targets are those of that time. [Performance](../docs/performance.md) has the current figures.
A re-solve has needed more rounds since the certificate, so do not expect these times of 0.4.0.

## Re-solve

Each row is one run of `python -m benchmarks.resolve`, on a generated district that nothing was tuned to. With so few re-solves, the
slowest stands for the p99. It mostly misses the target.

| Sites | Re-solves | Median, s | Slowest, s | Target, s |
| --- | --- | --- | --- | --- |
| 400, one machine, with `--flat` | 24 | 0.35 | 1.51 | 0.6 |
| 400, 20 ms round trip, 20 Mbit/s | 14 | 0.85 | 2.47 | 1.5 |
| 4,000, one machine; with `--flat` | 9 | 0.76; 0.84 | 3.16; 2.25 | 2.5 |

The cold first solve takes 7 s at 4,000 sites.

## Separate agents

Here each of 400 agents is its own process, and a re-solve lasts until the last one has stored its set-points. The district is that of
`python -m benchmarks.load_steps SCENARIO --seed 9041 --season autumn --steps 2.4:100`, run as a [trial](../benchmarks/README.md#separate-agents) on the LAN, with 2 vCPUs per validator and five agents per vCPU.

| | Median, s | p99, s | Target, s |
| --- | --- | --- | --- |
| 126 re-solves, all but one for drift | 0.50 | 0.70 | 0.8 |
| 200 forced rounds, twice | 12.9 and 13.2 | | 10 |
| 92 load steps over a whole interval, until the set-points (seed 823, on five machines) | 6.0 | 10.2 | 15 |

## With faulty validators

The next ten leaders fail in round 3. On one machine that is `--faults pause` or `mix` with `--every-solve`, unchecked. Separate agents ran as above (seed 903, seven per vCPU), with 5 s pauses; mixed modes were not run with them.

| Slowest re-solve, s | Paused | Mixed | Target |
| --- | --- | --- | --- |
| 400, one machine, three runs of 8 to 11 with up to 17 rounds | 1.09 to 1.25 | 1.18 to 1.75 | 1.5 |
| 4,000, one machine, runs of 3 or 4 | 5.9 | 9.2 and 11.0 | 8 |
| Separate agents, LAN, 6 pauses | 1.14 | | 2 |
| ... 20 ms round trip, 20 Mbit/s per validator, 5 pauses | 2.2 | | 4 |
| ... 20 ms round trip, 2% loss, 6 pauses | 2.9; healthy 1.8 | | 6; healthy 3 |

## After a network split

A split that cut 11 validators and 120 sites off halted the ledger while all meters went on. After it had healed, all 400 agents held a
new schedule within 1.7 to 2.6 s if it had lasted 2 minutes, and within 3.1 to 6.6 s if it had lasted 15 minutes, in three runs each.
The district was one of `gridquorum trial`, on 31 virtual machines with 2 cores and ten with 6 cores, whose speeds vary.

## Limits and corrections

`python -m benchmarks.limits SCENARIO --seed 9300` ran seven days of a congested park of 20 companies with 5% forecast error. A metered flow passed its limit in 1 of 672 intervals,
and in 12 without margins, which add 0.18% to the cost.

`python -m benchmarks.corrections` timed load steps until all live agents had new set-points, with ten of 31 validators faulty. Every interval's metered mean kept its limit.

| District | Steps | Median / slowest |
| --- | --- | --- |
| The park, on 8 cores | 130 | 6 to 7 s / 17.7 s |
| 400 agents, on 64 cores | 41 | 7.4 s / 16.9 s |

With a fifth of the feeders binding (`benchmarks.resolve --feeder-limits`, 8 cores), the median re-solve of 400 sites is unchanged, and the slowest takes 0.8 to 2.3 times as long.

## Meters

On a meter that has spent its allowance of solves, a load step takes up to 46 s to be planned (`python -m tests.market.drift_model`).
A meter signs about 68 readings an hour, and one that lies can add 1,944 solves a day.

## Storage

`python -m benchmarks.archive_size --seed 12` seals two segments of a generated district, and scales them to a day with 128 solves and 31 validators.

| Archive, MB a day | Readings | Bids | Schedules and bills | Headers and snapshots | Total |
| --- | --- | --- | --- | --- | --- |
| 400 sites | 50 | 31 | 8 | 76 | 166 |
| 40,000 sites | 5,580 | 3,710 | 830 | 720 | 10,800 |

## Privacy

`python -m benchmarks.privacy attack SCENARIO --defence none --defence default --minutes 240` plays one simple attack by a validator's operator on 400 sites, so its results are lower bounds. In four winter hours it learned
71% of the import tariff, and 3% of 397 curtailment costs, to within 1%. With the [cost mask](../docs/privacy.md#the-cost-mask) it learned under 1% of those costs so exactly, but still 3% to within 5%.

`python -m benchmarks.privacy cost SCENARIO --defence default` measures the mask's price. It added at most 0.009% to that district's cost, and 0.35% to a site's payments. In
`benchmarks/privacy/two_sites`, with `--draws 20`, it added up to 1.25%.

## The read API

`python benchmarks/read_api.py URL TOKEN_FILE` times a site's gateway between solves. These are medians for 400 sites, 31
validators and 7 settled intervals, on one machine with other load.

| Endpoint | ms |
| --- | --- |
| `/v1/plan`, `/v1/site` | 2.8, 3.6 |
| `/v1/proof`, `/metrics` | 10, 14 |
| All others | Under 1 |
| The first `/v1/schedule` after a solve, and the first `/v1/statement` of a period | 22, 780 |

## Hardware

*One machine* is a 32-vCPU AMD EPYC virtual machine. The *LAN* has 31 virtual machines with 4 vCPUs for the validators, and four with 8 for the
sites, or 20 for 40,000 sites. Their speeds differ by up to a factor of two, their traffic passes through tunnels that use their CPUs, and the round trip is 2 to 3 ms.
A validator of 40,000 sites peaked at 3.6 GB.
