# A gateway forgot its registers' history at a restart, and kept it after an exchange

**Found by** the clients' testers and the regression tester, all models.

**How it showed.**

- A restart ended `register_fall`, so `meter status` exited 0 while the suspension approached.
- A restart after a signed glitch lost the count of overflows, so the next true value was a fall.
- After an exchange on the same gateway, a new meter's export register of 0 was "not available" for 90 minutes, and its lower values were `register_fall`.
- `meter sign` took whole-kWh registers on a card of 1 Wh without a word, and a `feeder_gap` case opened after 90 minutes.

**Cause.** The chain's file had only the last signed values. It had neither what the gateway had concluded from its samples, nor whose values they were.

**Fix.** The tip stores a `RegisterHistory` with the open jumps, the last plausible values and the card check's state, and the key that signed it. It is written with each reading, so it needs no further write.
Another key starts without it. With the same key, the service reads the roster while a register has fallen, and a service record after the last true value ends that history.
Samples that are minutes apart never stand still, so the card check also looks at the common divisor of a register's steps.

**Cost.** One read of the roster every 30 s while a register has fallen.

**Tests.** `tests/meter/test_register_history.py`.
