# One low meter value capped a vehicle for good

**Found by** the protocols tester, a model.

**Symptom.** A value of 8 kW held a 100 kW truck at 8 kW.

**Cause.** One sample set the cap, and the first slow vehicle took all the power that could have tested it.

**Fix.** A cap needs low samples that span `timeout_s`. Each capped vehicle gets a margin of a quarter before any gets more, in rotation, and one is tested in each interval even without unused power. A vehicle that takes its margin loses its cap. Lifting the cap in the plan from time to time was rejected: an 11 kW van would idle 89 kW for two samples each time.

**Test.** `tests/chargers/test_closed_loop.py`.

**Cost.** A slow vehicle is recognized one meter value later. The forced test takes one margin for a fifth of the time.
