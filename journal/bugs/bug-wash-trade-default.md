# A wash trade with a default

**Found by** the market tester, a model, as a lead that it could not settle.

**How it showed.** A shell with a deposit of 9,000 bought 6,000 kW for a day, mostly from its partner. Both withdrew, and the shell defaulted. Ten honest shops got `default` lines of 4.5 days' bills, while the rent from the same trade was still unpaid.

**Cause.** The `default` lines take back the shops' share of that rent. The rent used to return more slowly than the default was charged.

**Fix.** None of its own: rent now [returns within a day](bug-rent-not-returned-in-a-day.md), so it is in the same invoice as the default, or in an earlier one. The tester's script then ran for two one-day periods, with the trade in the first plan and in a later one. The pair lost 2,660 and 2,397, and every shop ended better off than in the reference. The `default` lines are as large as before, but no shop's invoice exceeded 1.5 times its usual one.

**Test.** `test_wash_trade_with_a_default_gains_nothing_and_costs_honest_sites_nothing` checks the totals. It does not check in which invoice they fall.
