# The OpenAPI document described no field

**Found by** the guards tester, a model.

**How it showed.** None of 181 fields had a description, although the manual promises them.

**Cause.** Only the models had docstrings.

**Fix.** Every field and error status has one, and the document cannot be built without.

**Cost.** None.

**Test.** `tests/gateway/test_api.py`: `test_every_answer_has_the_height_and_fits_the_openapi_document`.
