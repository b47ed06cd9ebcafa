# A revoked key's tariff stayed in force for ever

**Found by** the guards tester and the operator tester, both models.

**How it showed.** A stolen key signed a tariff with the highest number and a price of 0. The new key's tariffs were replays, and the connection paid its revenue as rent.

**Cause.** A tariff's number belonged to the site, and a revocation left the tariff in place.

**Fix.** Numbers [belong to a key](../one-verdict.md), and a revocation removes the tariff. The rent of earlier trades stays. The migration drops the number of a site whose key was replaced.

**Cost.** Until the new key's first tariff, trades earn no rent and plans keep no margin at the grid connection.

**Test.** `tests/market/test_verdicts.py`: `test_revocation_ends_a_tariff_and_its_sequence_number`.
