# Costs with and without cooperation

## Problem

A member asks first what the district saves it. That needs a baseline, and only the member knows its own costs.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| Plans or bills | Bills have deviations and losses, but a run of one solve has none, and a short run ends with stores that are charged differently both ways. | Plans: one per day, from the same states and with the same final constraints |
| Heat when alone | A tariff for heat does not exist. At the district's price, the members' heat would not balance. | The same deliveries and payments both ways |
| Congestion | At prices clipped to the tariff, a battery that relieves the connection would seem to lose. | The published prices, with the rent returned to the members that draw. A live site does not know the others' draw, so it shows the surcharge instead. |
| When to compute | After a solve, two more local solves per site would delay the next one and distort its time. | After the run, or in a separate command, from a stored row and states |

## Check

Payments between members cancel, so their costs with cooperation must sum to the central optimum. For a park of 20
companies the sum was 7,518.81 against 7,518.59. Alone they paid 7,743.09, and the peak was 3,325 kW instead of 2,201 kW.

A wrong guess was that every member would gain. In that park the battery and the energy centre gain 250, and the 18 others
pay up to 1.3% more, because the baseline exceeds the 2,200 kW connection for free. The report gives the limit
beside both peaks, and [now prices the excess](bugs/bug-savings-baseline-overloads-connection.md).
