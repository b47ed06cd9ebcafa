# The OCPP server lacked two cipher suites of security profile 2

**Found by** the protocols tester, a model.

**Symptom.** A charger with only the RSA pair failed the handshake.

**Cause.** Python's defaults have no RSA key exchange.

**Fix.** The OCPP listener alone offers the pair, after the defaults.

**Test.** `test_charger_with_only_the_rsa_cipher_suites_connects` in `tests/chargers/test_quirks.py`.

**Cost.** Such a charger's connection has no forward secrecy.
