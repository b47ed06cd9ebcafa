# A crash during a renewal let the chargers exceed an override

**Found** by a model, from the code.

**How it showed.** Under an override of 50 kW, one charger's limit of 50 kW was renewed while another had not answered. That one's limit of 0 expired first, and its fallback of 25 kW made 75.

**Cause.** The renewal's order compared each limit with the permanent fallback of 60 kW, so 50 kW counted as a low limit.

**Fix.** The order holds for the present fallbacks as well as the permanent ones.

**Test.** `test_renewal_that_stops_halfway_keeps_an_override` in `tests/chargers/test_fallbacks.py`, and `tests/chargers/test_closed_loop.py`, which checks the worst later sum after every accepted profile.

**Cost.** During an override, a renewal can take three round trips instead of two.
