# Generators passed their ramps by more than the shortage, and solves failed while they caught up

**Found by** the solves tester, a model.

**How it showed.** Two boilers that lacked 100 kW together each got a row over 100 kW beyond its ramp. After a load change of several ramps, published and failed rolls alternated.

**Cause.** The retry allowed every generator the whole imbalance. It was allowed only under an outdated schedule, which the relaxed plan itself ended.

**Fix.** The sites that ramp share the imbalance equally, and a site's generators share its part. If that is too little, the sites that are still ramping share the rest. Only a
third retry allows each site all that is left, since a site may seem to ramp because of its load. A relaxed plan lets the next solve relax too.

**Cost.** Up to two more retries where a generator cannot use its share. In the third, several sites can together still exceed what two retries have left.

**Test.** `tests/market/test_imposed_limits.py`, the tests of generators that pass their ramps, and `test_planning_resumes_after_a_load_change_beyond_the_only_supplier_s_ramp`.
