# `RemoteReader` failed with the text of `gateway.token`

**Found by:** the clients tester, a model.

**Symptom:** Each read raised a `ValueError` about a header injection, if the token was the file's text.

**Cause:** The file ends with a line break, which went into the `Authorization` header.

**Fix:** The reader strips the token.

**Cost:** None.

**Test:** `tests/gateway/test_remote_reader.py`, `test_token_may_have_the_line_end_of_its_file`.
