# A third of the rent had not returned after a day

**Found by** the operator tester, a model.

**How it showed.** The members had 64% of it.

**Cause.** Each interval paid 1/96 of the remaining balance.

**Fix.** Each interval's rent is paid in 96 equal installments. That exposed a gain of 5 in the test of an overbidding buyer that defaults: its unwind ignored the rent that a curtailed partner receives later. Weighting that by the period's energy raised the gain to 128; by the larger of the interval's and the period's mean, it is a loss of 160.

**Cost.** The state keeps up to 95 amounts.

**Test.** `tests/market/test_rent.py`: `test_rent_returns_in_equal_installments_within_a_day`.
