# The page named two schedules as the one in force

**Found by** a tester of the dashboard, a model, in Chromium.

**How it showed.** While rolls failed and a correction was published, the notice said solve 10 and the tile solve 13. The count of failures was wrong too.

**Cause.** A streak recorded its schedule only when it began. A failed correction also let the next published one end a streak of failed rolls.

**Fix.** A correction replaces the kept schedule, and ends only a streak of corrections. The page counts the corrections, and then does not say "in a row".

**Cost.** None.

**Test.** `tests/gateway/test_history.py`: `test_correction_replaces_the_kept_schedule_and_ends_only_a_streak_of_corrections`.
