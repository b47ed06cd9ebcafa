# One high reading still flagged an exact meter

**Found by** the operator tester, a model, which once saw `district_gap` after a spike of the grid's meter. Replaying spikes by register and by lost reading showed four causes. The tester's own run was not repeated.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After one high value in a register that is truly 0, every reading was refused. The meter was billed by estimates, and got `meter_silent`. | A 0 was always taken as a fault of the meter. | A 0 counts if it undoes a recent spike that was the register's whole value, while another register has a value. |
| The same value at a boundary opened a gap case. | It passed as the register's resolution, so its span was not held. | The resolution also has to divide the market's other register. |
| A held jump that the next reading did not undo opened a gap case one interval later. | The jump was the earlier interval's correction, and the immediate test saw only its opposite in the next. | The interval in which late readings arrive has that much slack in the immediate test. The cumulative test sees both. |
| The spike stayed billed if a long span took it back. | A negative step was divided by the register's estimates, which were 0. | It is spread evenly. |

**Cost.** A theft that begins as a meter's outage ends may be flagged one interval later.

**Second fix.** A high value in an interval's only reading, or one that lasts beyond the interval, is checked before anything can contradict it. Holding every rise would turn many bills into estimates. Instead, a gap of about the size of a register's spike waits up to 7 intervals for its opposite, and so does its value. A [third fix](bug-glitch-beside-estimate-opens-gap.md) has today's rule.

**Failed attempt.** Deferring for any spike of at least half the gap let ordinary changes of load hide thieves in three tests. Withholding the gap from the baselines and the evidence too doubled the honest suspects of the detection study.

**Cost.** A theft that begins with such a spike is found one interval later, or 7 if it has ended by then.

**Limit.** A spike in a meter's second reading has no earlier power, so a register that returns to 0 after it is still refused.

**Tests.** `tests/market/test_high_readings.py`, and the last two tests of `tests/market/test_honest_meters.py`.
