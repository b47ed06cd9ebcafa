# A validator's flag was shown with its successor's name

**Found by:** the operator tester, a model, by reading the code.

**Symptom:** After a replacement, the API and the dashboard blamed the successor for its predecessor's
`vote_equivocation`.

**Cause:** A flag has the seat's index, which was looked up among today's members.

**Fix:** It is looked up among the members at the flag's height.

**Cost:** None.

**Test:** `tests/gateway/test_replaced_validator_flag.py`.
