# A CHP's electricity range kept a district short of heat

**Found by:** the solves tester, a model.

**Symptom:** With a doubled deviation fee, a district heated by a CHP or a heat pump never got a schedule.

**Cause:** A retry widened only the ranges of the failing market. The plant's heat was limited by its electricity range.

**Fix:** If a site helps in the failing market while it is at its range in the other, a retry widens both, in the
proportion of its bounds (`solve/range_extensions.py`).

**Cost:** Such a site may trade more in the other market than its credit covers.

**Test:** `tests/market/test_imposed_limits.py`,
`test_electricity_range_does_not_keep_a_plant_from_ending_a_heat_shortage`.
