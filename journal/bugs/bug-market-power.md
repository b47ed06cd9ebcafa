# Lies with the entries of an honest site pay

**Found by** the attack study.

**How it shows.** A supplier gains by a false cost or a faked derating, the grid connection by a false tariff, and the seller of a correction by a limit's meter that errs within its tolerance.
A real outage that fails solves pays `failed_solve`, like a faked one.

**Why no payment rule ends it.** A bill depends only on entries and readings. For each of these lies, an honest site exists with the same of both, so the two get the same bill.

| Lie | The honest site with the same record | What a rule against the lie does to it |
| --- | --- | --- |
| A cost 20% higher | A plant whose fuel is that dear | It must be paid at least its cost, or it runs at a loss. The liar then keeps the difference. |
| A false tariff | A holder whose utility charges that | The same. Only the utility's invoice differs. Closed: the owners can now [record it](../utility-invoice.md). |
| A check meter that reads 1% high | A feeder with an honest meter's error, or a real overload | The seller has delivered the correction, and would not be paid for it. |
| A derating a day ahead | A plant whose repair ends early | It could forfeit its gain when it offers the power again. But the liar then keeps the power off, which gains nearly as much and is exactly a real derating, and an honest plant would delay its return. |
| A need that is understated a day ahead | A site whose forecast rises | It would lose the price that it had fixed. A partner that causes the rise for it escapes that, unless each forecast error pays for the whole district's trades. |

Settling everything at the last price would end the last two, and with them every fixed price and the cost of going back on a trade. It was not built.

**Why a real outage pays.** An outage of 1,000 kW for an hour cost its plant 8,564 where the district still balanced, by buying back at the cap. Where it failed the solves, it cost 3,199, of which
3,125 was `failed_solve`. Without that line a plant with a partial outage would switch off the rest, stop the planning, and pay 74. Its meter would confirm that, so no reading separates it from a plant that has
failed entirely. The charge is one interval of the missing energy at the cap for each failed roll, which is the district's own price for that damage.

A site that bids only while a solve closes also gains, by up to 795 in [the attack table](../../tests/attacks/README.md#what-attacks-gain). It looks like a late agent. It now pays as a [denier](../provisional-trades.md), which removes a lone supplier's gain, but not a group's.

**What was fixed.** [Supply that no meter has shown](bug-phantom-supply-pays.md) has no such honest twin, except a plant that fails before its first run.

**What an auditor can do.** [`audit market`](../market-report.md) shows a false cost or a derating beside the supplier's own history, and an adjustment can amend its bills.

**Tests.** These lies are limits of the design, so `tests/attacks/test_profitable_lies.py` asserts that a false cost has an honest plant's bills, and bounds each gain. The utility's invoice returns what a false tariff gains.
The manual's [limits](../../docs/limits.md#a-real-outage-pays-like-a-faked-one) name the test that bounds a real outage's charge.
