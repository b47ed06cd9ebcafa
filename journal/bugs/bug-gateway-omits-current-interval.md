# The API omitted the interval in progress

**Found by** the guards tester, a model.

**How it showed.** After 16 schedules in one interval, `/v1/plan` and `/v1/site` began with the next one.

**Cause.** The loader followed at most 16 schedules back.

**Fix.** It follows them to the one that binds the first unsettled interval, and keeps each one's predecessor, so that a new schedule costs a fixed number of reads.

**Cost.** A gateway that starts in a busy interval makes three reads for each of its schedules.

**Test.** `tests/gateway/test_documents.py`: `test_interval_in_progress_is_listed_after_any_number_of_schedules`.
