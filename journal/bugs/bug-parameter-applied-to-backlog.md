# A new parameter applied to intervals that had already ended

**Found by** reading the settlement code.

**How it showed.** An adder that changed while intervals awaited their bills, as after a halt, was charged for them too.

**Cause.** Bills used the parameters of their block.

**Fix.** Bills and statements use the parameters at the end of the interval. The gap checks still use those of the block. Likewise, a shorter grace period no longer applies to earlier invoices.

**Cost.** While such a backlog lasts, each bill rebuilds the members.

**Test.** `tests/membership/test_forced_costs.py`: `test_parameter_does_not_apply_to_intervals_that_ended_before_its_change`; `tests/market/test_returned_money.py`: `test_shorter_grace_period_defaults_no_earlier_invoice`.
