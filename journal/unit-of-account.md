# The unit of account

## Problem
A tariff of 120 to 310 per kWh made every solve fail as infeasible, since `infeasible_price` was 256. The documents
told founders to rescale four parameters by hand, and the simulator never did.

## Options
| Option | Result |
| --- | --- |
| Scale the starting prices, levels and `infeasible_price` | Not built. Prices end at 1,024, and a round changes one by at most 4 or by half. At 1,000 times the scale the cold level is 131 of a minimum of 4, which leaves closing 7 reductions. |
| Scale only the exchange, and bill in the currency | Not built. Every product of price and energy in settlement needs a new overflow bound. |
| Count everything on the ledger in a power of ten of the currency | Chosen. `market` is unchanged, the adder and deposits scale too, and decimal output stays exact. Each output has to convert. |

A site divides its costs by the unit, which also keeps its solver's tolerances at their tested scale. Four small
districts, each at 0.01 and at 100 times their prices, have a worst cost gap of 0.022%, as they do unscaled. The
tariff above gives 0.007%.

## Found on the way
| Scenario | Fault | Fix |
| --- | --- | --- |
| A grid connection of 1,000,000 kW beside 3 MW of sites | Cost gap 0.19% | A width counts up to 4 times the others' sum: 0.016% |
| Curtailment at 1,000 per kWh that the plan needs | Declared infeasible | The simulator raises `infeasible_price`. That alone cleared 600 but not 1,000, so above 600 it takes the next unit |

The oracle prices a row's rounding at 1,000 per kWh, so it cannot judge a district whose prices are above that.
Where curtailment at 500 or 1,000 sets the price in a district of 700 kW, the schedule uses up to 9 of the 10 kW of
tolerance, and costs 0.38% less than the exactly balanced optimum. A larger unit costs accuracy: 0.057% on 21 sites.
That gap was the mildest case of a larger fault, which [exchange-algorithm.md](exchange-algorithm.md#shortages) fixes.
