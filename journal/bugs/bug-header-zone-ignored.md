# A zone such as `AEST` in the header was ignored

**Found by** the files tester, a model.

**How it showed.** A Sydney site's load was planned an hour early in summer.

**Cause.** Only five zone names were known.

**Fix.** An IANA name applies. Another abbreviation must be the site's own in every row, or the file must declare `timezone`. Mapping abbreviations to zones would be a guess, since `IST` and `CST` each name several.

**Cost.** Such a file may need a declaration.

**Test.** `test_invalid_file` in `tests/scenario/test_profiles.py`.
