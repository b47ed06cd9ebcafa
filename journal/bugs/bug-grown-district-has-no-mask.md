# A district that grew to 100 sites had no mask

**Found by:** the tester of large districts, a model.

**Symptom:** The rows of two joined sites showed their true cost.

**Cause:** The agent counted the founders.

**Fix:** It takes the number of sites from the header of each solve, and stores the largest, so the mask never turns off.

**Cost:** None. A cost that a site has shown before the mask began stays known.

**Test:** `tests/site/test_agent.py`, `test_mask_begins_when_the_district_has_grown`.
