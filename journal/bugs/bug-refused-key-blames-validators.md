# A service with a revoked key reported the validators as down

**Found by** the operator tester, a model.

**How it showed.** After a bidding key's revocation, the site's dashboard said that no validator answers, and to check the firewalls. Agents and meters share that diagnosis.

**Cause.** A refused handshake counted as any other connection error.

**Fix.** If over `f` validators refuse the key, the service also reports `key_refused`, and the dashboard shows that remedy.

**Cost.** None.

**Test.** `tests/client/test_refused_key.py`.
