# A unit whose minimum load more than relieves a shared limit is not paid

**Found by** a test of on/off decisions behind a shared limit, in one process.

**Symptom.** For an hour, a member needs 50 kW more than the limit. Another member's generator starts, at its minimum load of 100 kW. The flow is then 50 kW below the limit, so the price is 0 and all bills are empty. The generator's owner loses 35.00: 100 kWh at 0.30 beyond its export price, and a start of 5.00.

**Cause.** The published prices are those of the last stage, in which every decision is fixed. The relaxed price of 0.30 only bounds a band, which includes the usual price of 0.

**A failed attempt.** A prototype published the relaxed price wherever the firm one was 0 and a switching site supplied, as extended marginal pricing does. The amounts are for the hour, with the rent returned.

| District | Price | The plant earns | Otherwise |
| --- | --- | --- | --- |
| As above | 0.30 | 32 | The works pays 32. |
| With a depot whose 40 kW are worth 0.05 beyond its tariff | 0.30 | 32 | The depot's row, which it signed at a price of 0, is billed at six times its worth. |
| With an engine that runs at 300 kW anyway, and adds 1.00 to its cost only while relaxed | 0.95 | 298 instead of 0 | The works pays 298 for a limit that has 250 kW of room. |

A relaxed bid is never published, so a false one costs nothing. It may bound a price, but must not set one. The prototype was not kept.

**Still open.** A payment for only the needed relief would need its own line in bills and statements, and would still take its price from such bids. A make-whole payment would rest on a cost that nobody can verify.

**Test.** `test_switchable_generator_is_paid_for_its_relief` in `tests/market_scenarios/test_shared_limit.py` is expected to fail.
