# Generators passed their ramps by more than the shortage, and solves failed while they caught up

**Found by** the solves tester, a model.

**How it showed.** Two boilers that lacked 100 kW together each got a row over 100 kW beyond its ramp. After a load change of several ramps, published and failed rolls alternated.

**Cause.** The retry allowed every generator the whole imbalance. It was allowed only under an outdated schedule, which the relaxed plan itself ended.

**Fix.** The sites that ramp share the imbalance equally, and a site's generators share its part. If that is too little, the sites that are still ramping share the rest.
Only those that have used their last share count, since a site may seem to ramp because of its load. A fifth retry allows each of them all that is left. A relaxed plan lets the next solve relax too.

**Cost.** Up to four more retries where generators cannot use their shares. In the last, several sites can together still exceed what is left.

**Failed attempt.** With two shared retries among all sites that seemed to ramp, the third gave two boilers 951 kW where 700 kW were needed.

**Test.** `tests/market/test_imposed_limits.py`, the tests of generators that pass their ramps, and `test_planning_resumes_after_a_load_change_beyond_the_only_supplier_s_ramp`.
