# A replica that was cut off admitted revoked keys

**Found by:** The guards tester, a model.

**Symptom:** A replica whose auditor key had been replaced kept running, and gave a site's bids to a key that was revoked later.

**Cause:** It judged keys by its own tip, however old, and retried for ever after the validators had refused it.

**Fix:** It reads the validators' latest header every 2 s, and serves only while one from the last 15 s shows no change of members that it lacks. It exits once `f + 1` validators refuse its key.

**Test:** `tests/replica/test_live_replica.py`.

**Cost:** A replica serves nothing while it reaches no validator. A revoked key can read from one that is cut off for up to 15 s.
