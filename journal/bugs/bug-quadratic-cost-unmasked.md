# The mask left a quadratic curtailment cost exact

**Found by:** the tester of large districts, a model.

**Symptom:** Public rows and prices gave `quadratic_cost` within 0.05%.

**Cause:** Only the linear term had the factor.

**Fix:** Both terms have it.

**Cost:** Such loads now plan up to 5% wrongly, like the others.

**Test:** `tests/site/test_control_faults.py`, `test_cost_mask_scales_the_whole_cost_of_a_load`.
