# Nested JSON raised `RecursionError` in `RemoteReader`

**Found by** the guards tester, a model.

**How it showed.** A gateway's answer raised that instead of `ReadError`.

**Cause.** The decoder's error was not caught.

**Fix.** It counts as a malformed answer.

**Cost.** None.

**Test.** `tests/gateway/test_remote_reader.py`: `test_deeply_nested_answer_is_a_read_error`.
