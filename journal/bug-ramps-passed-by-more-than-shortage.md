# Generators passed their ramps by more than the shortage, and solves failed while they caught up

**Found by** the solves tester, a model.

**How it showed.** Two boilers that lacked 100 kW together each got a row over 100 kW beyond its ramp. After a load change of several ramps, published and failed rolls alternated.

**Cause.** The retry allowed every generator the whole imbalance. It was allowed only under an outdated schedule, which the relaxed plan itself ended.

**Fix.** The sites that ramp share the imbalance equally, and a site's generators share its part. If that is too little, a second retry allows each site the rest. A
relaxed plan lets the next solve relax too.

**Cost.** One more retry where a generator cannot use its share. In that retry, several sites can together still exceed the rest.

**Test.** `tests/market/test_imposed_limits.py`, the last two tests and `test_planning_resumes_after_a_load_change_beyond_the_only_supplier_s_ramp`.

What remains is shown by `test_generators_together_pass_their_ramps_only_by_the_share_that_another_cannot_supply`, which is expected to fail.
