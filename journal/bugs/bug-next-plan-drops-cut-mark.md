# The next plan drops the mark of a silent site's cut

**Found by:** the tester of the bid ranges, a model.

**Symptom:** A retry cut a silent plant's row and marked it. The next roll kept the reduced row without the mark, which also carries the exemption from the deviation fee.

**Cause:** `find_cuts` marks a silent site only in the solve whose `Containment` has [cut it](bug-silent-plant-pays-for-cut.md).

**Fix:** A new plan keeps a silent site's marks wherever it keeps that site's row.

**Test:** `tests/market/test_standby_plant.py`, `test_silent_plants_cut_stays_marked_after_a_roll`.
