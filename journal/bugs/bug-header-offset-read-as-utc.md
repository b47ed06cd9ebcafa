# `Zeit (UTC+1)` was read as UTC

**Found by** the files tester, a model.

**How it showed.** The load was planned an hour late.

**Cause.** The word `utc` was kept, and its offset dropped.

**Fix.** An offset in the name must agree with the site's zone in every row; otherwise the file must declare `timezone`. Applying the offset was rejected, since Windows labels zones with summer time that way too.

**Cost.** A file in another fixed offset needs a declaration.

**Test.** `test_invalid_file` in `tests/scenario/test_profiles.py`.
