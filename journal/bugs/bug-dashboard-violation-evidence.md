# Nine violations had the evidence of one

**Found by** a tester of the dashboard, a model, in Chromium.

**How it showed.** Their card named one block, without the bid or the limit.

**Cause.** Only a party's latest flag was kept.

**Fix.** The card lists the block and the entry of the last 32, and the command with which the site reads those bids. The bids themselves stay out of flags, which every member can read.

**Cost.** None.

**Test.** `tests/gateway/test_dashboard_figures.py`: `test_each_command_of_a_case_is_complete_and_each_violation_has_evidence`.
