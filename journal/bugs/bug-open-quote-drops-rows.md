# An unclosed quote dropped all later rows

**Found by** the files tester, a model.

**How it showed.** 40 of 48 rows were lost without a message.

**Cause.** The quoted cell ran to the file's end.

**Fix.** A cell whose further lines contain a date is refused. The parser's strict mode would miss two stray quotes, and refuse harmless text after a closing quote.

**Cost.** None.

**Test.** `test_invalid_file` in `tests/scenario/test_profiles.py`.
