# Drift counts a noisy meter's power as far as its bounds prove it

**Problem.** With default cards and constant loads, the live `energy-hub` example opened 8 drift solves in 45 s.

**Cause.** Drift took a fine meter's last span as its power. `simulate-equipment` updates its registers a little less often than each 250 ms, so a few polls a minute see three updates instead of four.
That is too rare for the gateway's ranked jitter. It took each for a step, and signed a span of 4 s that was 6% low. Updates each 253 ms give 251 false solves in 30 minutes in the model, and random ages of that size only 10.

**Decision.** A site's meter signs bounds by its largest reversed change of rate, and the ledger keeps its estimate while they contain it. It was [reverted](#decision-reverted).

## Numbers

`DriftModel` with default cards. False solves are in 30 minutes of constant loads (seed 11). Delays are the median and the maximum in seconds, until half of a step of 2% is planned (12 steps, seed 12). Each cell is before, then after.
The hub has 4 sites, 400 kW, a balance tolerance of 1 kW and the signing policy of a shared limit. The park has 10 sites and 6 MW.

| District | Samples | False solves | Step of one site | Step of all sites |
| --- | --- | --- | --- | --- |
| Hub | prompt | 0, 0 | 7/8, 7/8 | 14/26, 14/26 |
| Hub | ages up to 270 ms | 10, 0 | 15/34, 14/19 | 38/83, 38/84 |
| Hub | ages up to 1 s | 27, 0 | 14/24, 15/28 | 26/41, 34/54 |
| Hub | updates each 253 ms | 251, 0 | 6/10, 9/13 | 7/10, 35/54 |
| Hub | updates each 997 ms | 51, 2 | 8/10, 8/85 | 13/18, 12/31 |
| Park | prompt | 0, 0 | 6/8, 6/8 | 8/9, 8/9 |
| Park | ages up to 270 ms | 4, 0 | 10/24, 9/11 | 63/90, 38/60 |
| Park | ages up to 1 s | 29, 0 | 9/16, 9/16 | 28/52, 24/44 |
| Park | updates each 253 ms | 195, 0 | 8/18, 7/10 | 8/12, 24/50 |
| Park | updates each 997 ms | 100, 0 | 6/8, 7/16 | 8/10, 9/20 |

The step that took 85 s had a solve after 17 s, which planned just under half of it. Some of the old delays were short only because false solves were frequent.

## What failed

- The card's bounds behind a shared limit removed the false solves, but a step of all sites then took 94 s in the median.
- The jitter of the current span alone left the spans between two missed updates biased by 1.2%, and 75 false solves.
- An estimate that moves by twice the proved change needed several readings for one step, and 84 s in the median. One that jumps to the measured power had 12 false solves with ages of 1 s. The factor is 8.
- An estimate on a bound was excluded by the next span: 34 false solves in 15 minutes with updates each 947 ms. A measured power outside the bounds is now replaced by their middle.

## Cost

A load that fluctuates by 2% each second looks noisy, and its meter signs real changes sooner. Eight such sites had 45 solves in 30 minutes instead of 26, and 120 readings each instead of 80. At 5% they had 227 instead of 172.
False solves remain before a meter has seen its first missed update, and in some runs with random ages.

In one live run with the default threshold, the hub still opened 6 drift solves in the 65 s after `start`, and none in the next 55 s. Its devices change their power at `start`, and the meters refine their bounds in that minute. How many of the six were real was not traced.

## Decision: reverted
Commit cd015ffb has this design, and the next change of these files removes it. It lets a real step of one site take 85 s, where the former rule took 10 s. A needless solve costs a second, and a missed step breaks a promise.
It also raised the solves of fluctuating loads from 26 to 45 in 30 minutes. So the [needless solves](bugs/bug-stale-samples-start-corrections.md) remain a known issue, and the example keeps its higher threshold.
