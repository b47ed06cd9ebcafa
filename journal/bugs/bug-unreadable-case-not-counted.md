# An open case whose flag was unreadable was not counted

**Found by** the gateway tester, a model.

**How it showed.** With a flag in moved segments, the page, `/v1/cases` and `gridquorum_open_cases` had one of two open cases.

**Cause.** They counted the flags that the gateway had read.

**Fix.** They use the count in the latest header.

**Cost.** `case_count` can exceed the number of listed cases.

**Test.** `tests/gateway/test_case_views.py`, `test_open_case_whose_flag_has_not_been_read_is_counted`.
