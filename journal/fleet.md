# The fleet device and the OCPP server

## Problem

A hub trial ran a truck depot with one `ev_charger` per bay. A truck that stayed 50 minutes was planned 50 of its 75 kWh, four of seven trucks waited for a roll and got 25 of 30 kWh,
70 chargers exceeded the limit of devices, and the user had to write the OCPP side.

## Planning many vehicles

The local solver needs rows that link only consecutive intervals, and its band grows with the number of rows.

| Option | Result |
| --- | --- |
| One store with cumulative bounds | Not built. It is an outer approximation, so a row may ask one connected vehicle for the power of ten. |
| A variable for each vehicle | Exact, and what the oracle does. Not run in the site's solver at 200: 32 variables already take 4 times as long per step as 16. |
| Groups with fixed shares, 8 / 16 / 32 in all | Gap of one plan for 200 overnight vehicles 15.4 / 9.7 / 5.5%, with a median step of 0.2 / 0.7 / 2.5 ms and an urgent arrival of 97 / 225 / 428 ms. With 8 and a tight limit, 1% of the energy was not planned. |
| 16 groups *at one time*, packed into lanes (chosen) | The same overnight. With arrivals all day the gap falls from 11.3 to 5.7%, and the median step rises from 1.6 to 9 ms. |
| 32 or 48 lanes | Over a day of rolls, 32 give 2.9% instead of 6.1% overnight. But 288 plans with arrivals all day did not end within the benchmark's 70 s, nor did any case with 48. |

These are means of `benchmarks.fleet --seeds 0 1 2`. I had guessed a gap of 1 to 3% for 16 groups; that holds for 40 vehicles (1.7%), not for 200 that all differ. See `bugs/bug-merged-vehicles-cost-more.md`.

## Dividing the row

The groups' own shares were the obvious division, but they are lost in a restart and are wrong after the first arrival. A maximum flow needs only the row and the vehicles, and finds a division whenever there is one.
It takes 20 to 30 ms for 200 vehicles. Earliest-departure-first alone was rejected on paper: with power limits it can starve a vehicle that leaves later but has no slack.

A minimum power is not convex, and mixed-integer plans for 200 vehicles are out of reach in a round. Pulses keep every interval's energy exact. They need a reserve of one minimum power below the fleet's limit.

## An arrival that the row does not cover

Only dividing the row cannot serve the trial's truck, whose row is 0 and which needs 15 kWh before any solve can bind. Raising the fleet's set-point to what the vehicles must have would ignore the connection limit and the site's battery.
So the site follows its row again with the new vehicles, by the code that already handles an unreachable row. That costs 0.2 to 0.4 s at 200 vehicles. Doing it for every shortfall would run it after each meter value,
so a small one that the next roll can still plan is left to that.

The planner's state is one number per device. Rather than widen it everywhere, the fleet has a timeline of its own, which hands each plan a model with the vehicles at its start.

## OCPP

- The server is aiohttp's, with the connection limits and certificate reloading of the other listeners, so `ocpp` is the only new dependency.
- Profiles that expire one by one mix old limits with fallbacks, whose sum can exceed the fleet's limit. They share one expiry instead. A crash during a renewal leaves two, so [the order of renewals](bugs/bug-renewal-leaves-two-expiries.md) matters.
- `ocpp` 2.2 queues unsolicited answers without bound, and logs whole messages. The link filters the former and disables that log.
- Before Python 3.12, `asyncio.wait_for` can swallow a cancellation. A test found an agent that did not stop.
- An answer on a replaced connection once counted as the new connection's profile, so nothing was sent on that.
- Solidstudio's virtual charge point logged no schema violation for 805 profiles. It reports 36 kW whatever its limit, which the agent named as `charger_uncontrolled`.
- A vehicle that stays below its limit is planned at its measured power. My first rule then set its limit 25% above that. A single-phase car takes a third of any limit in amperes, so that would have lowered
  its limit with every sample. It now keeps the spare power as its limit, and a lower limit teaches nothing.
