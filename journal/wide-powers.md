# Powers beyond 32 bits

## Problem

Powers were int32 W, which ends at 2.1 GW. A generated district of 50,000 sites has a grid connection of 5.9 GW and an energy centre
with 7.2 GW of heat, so the generator refused more than 8,000 sites. The goal was a connection of 20 GW.

## The limit

`MAX_POWER_W` is 2^35 - 1, or 34 GW. A marginal cost is an offset of two powers times 2^25, which then just fits int64. Steps had to grow
with the widths, from 2^31 to 2^35 W per unit of price. A price difference of 2^30 times such a step overflows, so those products
saturate at 2^37 W. For the references and responses that changes no result, since they are clipped at a quarter of it.
`tests/market/test_exchange.py` compares the update with Python integers at these limits.

Settlement multiplied a change of position by a price before it divided, which overflowed from 2^33 W at the highest price. It now uses the
exact split product that bills had. A site's sum over a billing period still has a limit of 2^63 micros. Reaching it takes
34 GW for a month at over 370 units of account per kWh, where the default cap is 4.

## The encoding

| Option | Verdict |
| --- | --- |
| int64 for all | Doubles every bid, and stored vectors need a second decoder. |
| 768 or 1,536 bytes | MessagePack can check only a range of lengths, so each bid would need a Python hook. |
| A unit of 16 W for large districts | Changes every tolerance, and the rounding allowance of the convexity check. |
| **The int32 low words, then int8 high parts without trailing zeros** | Every length from 768 to 960 is valid, and ordinary vectors are unchanged. |

In memory all powers are int64. A type chosen per district would wrap silently on assignment. It costs 1.5 kB per site in a snapshot, of 9.4.

## Registers

At 20 GW a 32-bit register passes half of its range in 6.4 minutes, so a longer silence looked like a rollback. Gateways reduced every
value modulo 2^32. Choosing the modulus by the meter's rating failed, because a gateway does not know the card of a meter that joined later,
and an upgraded gateway's first whole value would have jumped. Gateways now sign whole values. From a value below 2^32 the step is taken
modulo 2^32, and otherwise it is the difference. That covers a narrow meter, a wide one, and the upgrade. My first version stopped there, and misread a long silence
in a wide register's first 4.3 GWh. So under a rating above 4.3 GW, which no connection of release 0.1.0 needed, the ledger counts any increase whole.

## Result

A generated district of 100 sites with every power multiplied by 1, 100 and 1,500, with real planners and the central solver. The tolerance grew
with the powers, to 60 kW and 1 MW. `tests/oracle/test_gigawatts.py` is a small version.

| Largest row | Rounds: cold, roll, drift, outage | Worst cost gap |
| --- | --- | --- |
| 13 MW | 24, 11, 6, 23 | 0.012% |
| 1.2 GW | 25, 14, 48, 22 | 0.008% |
| 18.7 GW | 35, 13, 10, 24 | 0.012% |
