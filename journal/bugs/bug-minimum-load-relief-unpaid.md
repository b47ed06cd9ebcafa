# A unit whose minimum load more than relieves a shared limit is not paid

**Found by** a test of on/off decisions behind a shared limit, in one process.

**Symptom.** For an hour, a member needs 50 kW more than the limit. Another member's generator starts, at its minimum load of 100 kW. The flow is then 50 kW below the limit, so the price is 0 and all bills are empty. The generator's owner loses 35.00: 100 kWh at 0.30 beyond its export price, and a start of 5.00.

**Cause.** The published prices are those of the last stage, in which every decision is fixed. The relaxed price of 0.30 only bounds a band, which includes the usual price of 0.

**Still open.** Publishing the relaxed price would pay the fuel, but the other members' rows are optimal at 0, and the certificate would not cover it. A make-whole payment would rest on a cost that nobody can verify. Neither was built.

**Test.** `test_switchable_generator_is_paid_for_its_relief` in `tests/market_scenarios/test_shared_limit.py` is expected to fail.
