# Who may fail a solve

The stakes below were replaced by [a rule on the meter's history](bugs/bug-liars-stop-planning.md).

## Problem
The retry at the metered range had two faults that pull in opposite directions.

- In a real shortage it published a schedule in which a hospital, whose forecast had risen beyond its metered range, had a row 377 to 673 kW
  below its need.
- Forty attackers could fail solves from within their metered ranges, which 0.1.0 had prevented unless they signed one request.

A site whose need has risen and a site that says so falsely sign the same entries. Until the interval is metered, which can be 24 hours later, no
rule can treat them differently. Every option therefore chooses how many solves a need may fail before it is proven, and what a false one costs.

## Options
| Option | A real need | A liar |
| --- | --- | --- |
| Retry at the metered range (before) | A wrong row at once | Contained at once beyond its range |
| Never retry | Fails and is named | One site stops all planning for a day |
| The agent objects in the retry if it cannot follow the limits | Fails and is named | Objects too. Not built. |
| A *guarantee* bit in the bid; the retry holds bids without it (commit bca1221) | Fails and is named | Sets the bit, and fails up to 96 solves |
| Each site must cover the whole district's missing energy | Wrong rows for many small sites in a cold snap | Keeps the imbalance small. Not built. |
| Stakes also within the metered range, and then a hold | Every real shortage that is known over two hours ahead is published as balanced | Bounded. Not built. |
| **Credit covers the claimed energy, and each failed solve locks a stake** | Fails for eight solves, or more with more collateral | Contained at once if its claim is large, and after eight solves otherwise |

The guarantee was the wrong guess. All 29 attack modes were published under it, but only because their code did not set a bit that the agent always set. It
contained nobody who read the source, and it replaced containment within one solve by a day of failures.

## The rule
A draw beyond the metered range stands if the site's credit covers all of that energy. Supply beyond the range never stands, because
a plant that has never run can stay off. The price for that cover was chosen from these two cases, so it is tuned to them:

| Claim | Credit per claimed kWh |
| --- | --- |
| The hospital, 700 and 1,000 kW more for 11 hours | 0.88 and 0.50 |
| The eight largest of 40 sites at their maximum draw, of 400 | 0.07 to 0.14 |

At the cap (5) or the scarcity cap (1.25), the hospital got the wrong row at once. A twentieth of the cap is four hours of a site's connection. The first
version (commit 8a21c2e) counted only the energy that was missing. Ten sites at their maximum draw left little missing, and failed 8 of 13 solves.

The stake is a fixed eighth of the base collateral. A stake of the missing energy's value would let a liar fail 256 solves with an imbalance just beyond the
tolerance. A forfeited stake counts against credit until the period ends.

Within the metered range a bid always stands, and pays if the meter does not confirm it. A site that used under half of what it added may be held at its last
row for a day, which is a row that its meter has shown it to follow. A site whose bid was for the next interval is held after three failed solves.

Two loopholes made a failed solve free. A site that withheld its readings was never contradicted, so an estimate now counts as the meter. And the meter had
to differ from the bid by 25%, so a site at 2,000 kW could bid 2,500 kW for ever; it is now 10%.

## What remains
- A real need that lies more than two hours ahead, and beyond the metered range, gets its wrong row from the ninth solve on, unless its site posts collateral.
  Each of those solves still fails first and names the site. Once the site draws that power, its range covers it.
- A liar within its metered range can fail solves until its interval is metered, and again afterwards if its fallback is false too. It pays for each.
- Treating a site's later bids as evidence against its claim would hold `phantom_ahead` after an hour. It was not built: a liar would keep one fixed interval, and
  an honest store may move its draw between intervals that all have the maximum price.

## Results
At 400 sites after a day of history, every attacker is as strong as before, since there is nothing to declare. Of 1,470 solves in 111 attacks:

| Commit | Failed | Of those, modes with feasible failures |
| --- | --- | --- |
| Only missing energy is covered (8a21c2e) | 31 | `always_maximum`, `false_shortage` and `poison_warm_start` with 10 attackers; one timeout of `pause_closing` |
| The whole excess is covered (5cf6663) | 14 | `false_shortage` with 40; the same timeout |
| With probes and anchored closing (7a73075) | 24 | `false_shortage` with 40; `adaptive` with 10 and 40 |

The table in `tests/attacks/README.md` is from the last row. Its honest run left the energy centre about 400 worse off than those before and after it, which shows as a gain of harmless modes and of
`meter_rollback` (159 and 68). After 449934c that mode gained -238 and 12, and `adaptive` failed no solve with 10 attackers. The whole table was not repeated.
