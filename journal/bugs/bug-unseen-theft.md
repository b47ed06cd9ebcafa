# Four kinds of theft open no case

**Found by** the project's own detection study. **Open: no fix is possible without flagging honest meters.**

Each has an *honest twin*: a district with the same schedules and meters within their tolerance of 1.5%, whose readings are the same to the Wh of rounding. A rule sees only schedules and readings, so it flags both or neither.

| Theft: one meter reads 25% low, or is bypassed | Honest twin |
| --- | --- |
| From its first reading, with a tenth of a feeder of flat loads | The site draws less. The sites' meters read 1.3% low, and the check meter and the grid's 1.2% high. |
| From the interval in which four of ten sites double their draw and four turn to supply | The meters of those that turn to supply read 1.46% high, and the other sites' 1.42% low. The errors cancel before the change, and leave the gap after it. |
| In heat, without a feeder | The site draws less while the boiler follows its schedule. The network takes the difference, and no meter measures what it stores or loses. |
| Beside an idle meter whose register has a round value, until the gap exceeds one hour at that meter's rating, or 1 MWh | That meter counts in such steps, and its site draws the energy. Its first step ends the doubt. |

A heat balance for the district would flag the third twin, which is ordinary drift. Other evidence has to come from outside the readings: a meter's calibration, or a check meter for the heat.

The first two twins need the loads to stay as they are. Once they vary, the step test or `audit` can find the theft; [Performance](../../docs/performance.md#meters) has the rates.

**Failed attempt.** A theft that begins one interval after the sharp change is missed too, and one that begins later is found. Restarting the baseline at the change found it. But the restart learns a meter's timing error as a gain error:
with clocks up to 30 s behind, five honest days of 400 sites had 10 findings instead of 1. Giving the new sample half of the weight also found it, and added no finding there. It found no more of 578 thefts in the study,
and still learns four times as much of a timing error, so it was not taken.

**Tests.** `tests/market/test_unseen_theft.py` has each theft and its twin.

**How it was closed.** A meter's card now [states its resolution](../meter-admission.md), so an idle register no longer passes for a coarse one: `test_theft_beside_an_idle_meter_opens_a_case_within_two_hours` passes, and its twin opens no case. The first two thefts are a [limit of the design](../../docs/limits.md#theft-within-the-meters-tolerance). The theft of heat remains a known issue, with a test that is expected to fail, since founding and joining could require a check meter for heat.

**Two attempts for heat**, with a works that draws 800 kW, and reads 25% low or really draws 200 kW less:

| Option | Theft | Lower load | Why not |
| --- | --- | --- | --- |
| A heat balance for the district (`has_balance`) | A case after 2 intervals | A case after 2 intervals | It flags the honest twin, whose heat stays in the network. |
| The works behind a feeder | A case after 2 intervals | None in 24 | It needs a physical check meter. |

So only that meter separates the two (`test_theft_of_heat_behind_a_feeder_opens_a_case_and_a_lower_load_does_not`). Refusing cards with heat and no feeder was not built.
It would not help the sites that are members already, and a district without such a meter could admit no further site with heat.
