# Requests without a token stalled the agent

**Found by:** The clients tester, a model.

**Symptom:** Eight compressed requests of 1 MB cost 17 to 20 s of the event loop's time, and a battery reverted.

**Cause:** aiohttp inflates a body while it discards it, also after a refusal and without a limit.

**Fix:** No server lets aiohttp inflate. An authenticated input is inflated once, up to the input limit.

**Test:** `tests/network/test_http_server.py`, `test_body_is_inflated_only_with_the_token_and_up_to_the_limit`.

**Cost:** Only gzip and zlib bodies are inflated; any other encoding gets 400.
