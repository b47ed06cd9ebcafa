# Overrides are checked against wrong limits

**Found by** the tester of the live agent, a model.

**How it showed.** A roof with `peak_kw = 1` and a profile in kW refused an override of 20 kW. After an edit that raised `min_on_kw`, an override gave a power between 0 and the minimum load.

**Cause.** The check took `peak_kw` as a rating whatever its value, and an edit only ever scaled an override down.

**Fix.** `has_peak_rating` decides for both callers. An edit raises an override that is on to the minimum load.

**Test.** `test_solar_plant_with_a_profile_in_kw_takes_an_override` and `test_override_follows_an_edit_that_raises_the_minimum_load`.

**Cost.** None.
