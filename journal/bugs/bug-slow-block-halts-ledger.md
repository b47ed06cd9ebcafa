# A block that was slow to execute halted the ledger for good

**Found by** the testers of limits, backlogs and guards, all models.

**How it showed.** No block followed 48 approved joins at 400 sites or 8 at 4,000, 160 meter exchanges, 9,400 silent meters, 7,900 overdue calls, the first readings after a blackout, or 448 tariffs. Leaders rotated without end, and a restart rarely helped.

**Cause.** A follower checked a proposal's age after executing it, and refused it beyond 2 s. Every leader proposed the same work again. Two more rules would have kept such a block out: work could postpone a complaint by 7 s at most, and a validator without workers is silent while it executes, so its faster peers took it for down.

**Fix.** A proposal ages only until the follower is in its view and holds its batches. After executing it, the follower waits for slower ones in proportion to its own time. [The decision](../slow-blocks.md) has the options.

**Cost.** A faulty leader whose block fails after its execution costs up to three times that execution, also beyond the 5 s that limit other waits.

**Tests.** `tests/simulator/test_slow_blocks.py`: blocks of 1, 5 and 30 s, with and without workers, on machines that differ by a factor of 2.5, behind two faulty leaders of seven. The simulator's vote checker had the old rule, and now takes the age at which the validator held the complete block.
