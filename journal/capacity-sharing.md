# Members that share only a capacity limit

**Problem.** A model tried the product as the user of a Dutch hub, whose members keep their own connections and suppliers. A member's tariff was refused, bills charged all energy a second time, and corrections needed one
party to sum all members' power into a false grid meter. The same trial showed that one unreachable hour tomorrow stopped today's planning.

## The limit

Only the third design was built. The others were compared by what they would have to change.

| Design | Reuses | Needs |
| --- | --- | --- |
| One member runs a grid agent with a tariff of 0, and a program that signs the summed meters | Everything | That member is trusted with the limit and the flow. While its program is down, nothing is corrected. |
| A root feeder without a check meter, in a district that need not balance | Feeder limits, premiums and their rent | The district's price is fixed at 0, so the update, closing, the certificate's imbalance tests, the proof of infeasibility and the promise that schedules balance each get a second case. Feeders have no excess price. |
| **A grid connection without keys**, whose standing offer costs 0 | The offer, grid margins, corrections, rent, and the rules for a departed meter | A computed flow, no account, and no silence |

The third changes no line of the exchange. Three existing rules did most of the work: a silent grid connection is answered by its offer, a meter with an `unmetered_intervals` entry is never awaited, and whatever no bill takes
stays in the balancing account. So the limit's lines are simply removed, and the bills still sum to zero by construction.

Its terms are parameters, since a quorum already changes those. A time profile would need a time zone in the market, which has none.

## Prices near zero

Measured on 24 generated hubs of 5 to 20 sites, with a cold solve and two rolls each (`tests/oracle/shared_limits.py`, seeds 300 to 323). All 72 plans were certified in each variant.

| Variant | Rounds: median / p90 / most | Uncongested intervals with a price other than 0 |
| --- | --- | --- |
| As built | 21.5 / 53 / 88 | 8 of 5,042, at prices just above the threshold |
| The traded value `V` has only the congestion price | 30 / 76 / 206 | 11 of 5,044 |
| Residual prices are published | 23 / 54 / 88 | 3,923 of 5,048 |

I expected the second variant never to certify. It does, because the offsets are forgiven their rounding, but it has to converge to that rounding.

Against the central solver, 360 solves of 60 further hubs of 5 to 40 sites were all certified (seeds 100 to 159). The worst cost gap was 0.006%, and the worst price error 4.4%. Warm solves took a median of 18 rounds, and 96 at p99. In 8 hubs of 150 sites (seeds 300 to 307), all 24 solves were certified, with a worst cost gap of 0.002%.

## The computed flow

A sum of meters has a sum of errors. Here 16 members draw 20 kW less than their limit, and one steps up by 200 kW. Samples are up to 1 s old. Each cell has the time to the first correction, and the interval's mean less the limit.

| The flow's error is | 1 Wh | 100 Wh | 1 kWh |
| --- | --- | --- | --- |
| That of a physical grid meter, for comparison | 12 s, -19 kW | 11 s, -9 kW | 15 s, +1 kW |
| The sum of the meters' bounds | 8 s, -3 kW | 14 s, -10 kW | Never, +136 kW |
| The root of their squares, which was on main first | 8 s, -10 kW | 8 s, -6 kW | 83 s, -24 kW |
| **Each meter's bound, but at most its site's deviation** | 8 s, -9 kW | 8 s, -3 kW | 27 s, -8 kW |

The last rule believes a row until its meter proves otherwise, so quiet sites add no error. With the rows exactly at the limit, it started no correction before the step.

## Deviations

- **The fee.** A fee of 0.03 on each deviation would have billed energy on an uncongested day. Without any, a forecast would not matter. It is now at most the price.
- **Overruns.** At a price of 0, a member could delay its readings, pass the limit, and pay nothing, since no meter of the limit starts a correction. So the final run prices the excess at the cap, which no bid could have exceeded.
- **Missing readings.** Interpolation follows the rows, so a member that unplugs its meter could move its load into a congested hour for free. It pays the price on the rest of its connection instead. An honest outage of a gateway pays that too. A lost link does not, since its queue arrives.
- **Drift.** Nobody has promised the utility any energy, so a shift would only move members away from their cheapest plans. Its cap is 0 for electricity.
- **Credit** is unchanged. It follows the bills, which are now small. The limit is removed from a default's unwinding, which could otherwise have charged an account that does not exist.

A meter that reads low is not caught, because an honest and a false one sign the same kind of entries. Only the network operator's own data differ.

## The excess price

A second `grid` device with a dearer tariff already kept the plans feasible. But the contract then looked like the sum of both, so no margin or correction defended the real one, and rent began only beyond the dearer price.

The tariff now has one surcharge, and the site's connection is the physical limit. My first idea was to end corrections once the rows pass the contract. A correction that ends within its guard leaves the rows
below the contract and the flow above it, so that test would keep correcting. The price shows the state directly: once it includes the surcharge, only the connection is watched.
