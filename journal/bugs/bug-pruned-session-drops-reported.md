# Removing a past session from the device file discarded the reported ones

**Found by:** a tester of the sites' fixes, a model.

**Symptom:** A reported vehicle got 0 of 60 kWh after last week's session was deleted from the device file.

**Cause:** The [fix of edited sessions](bug-edited-sessions-ignored.md) took any difference for a later input.

**Fix:** Only an edit of a session that has not ended counts.

**Cost:** None.

**Test:** `tests/site/test_control_faults.py`, `test_removal_of_a_past_session_keeps_the_reported_ones`.
