# A site with estimated bills got no statement after segments were moved

**Found by** the operator tester, a model.

**How it showed.** A meter signed 20 s after each quarter-hour, so each bill was estimated. Once all validators
had moved their oldest segment, `statement` failed even for the last interval.

**Cause.** The statement went back to a bill that was not estimated, however old, and needed its readings.

**Fix.** It begins with the oldest bill whose readings a validator still serves. The bills that may depend on
earlier readings are proved, and only their trades are recomputed. That ends after an exact bill, or after two
consecutive bills with timely readings.

**Since then.** A [final bill](../statements.md) states its opening readings, so each day that begins after the moved heights is recomputed.

**Cost.** None without moved heights.

**Test.** `test_statement_after_a_move_has_no_difference` in `tests/audit/test_statement_faulty_meters.py`.
