# Signed meter facts, and admission without repairs

## Problem
Admission did three jobs at once: it kept impossible values out, it guessed what each meter is like, and it repaired
bills. The guesses failed on real equipment. A heat register that updates every 5 minutes was rejected in 29 of 68
minutes, a meter that started with Modbus' code 0xFFFFFFFF was flagged, and an idle register passed for a coarse one.
The [final run](final-run.md) now does the repairs, so admission keeps only the first job, and flags rollbacks.

## Decisions
**The card states resolutions and ages in its third field.** Fingerprints and signatures cover a card's encoding.

| Option | Why not |
| --- | --- |
| New fields with defaults | msgspec encodes every field of an array, also with `omit_defaults`, so every old signature breaks. |
| A new change type, and a genesis extension | The meter's own key would not sign the facts, and each of five records needs a twin. |
| **One field of 2 or 10 numbers** | Chosen. The stored parameters work the same way. |

Heat defaults to 1 kWh and one hour, since a card that is too strict rejects honest readings, and one that is too loose
only delays a case. Electricity defaults to 1 Wh and 1 s, because corrections need its precision.

**A register less its offset must follow the last accepted reading, or else the register itself.** The second form
serves a gateway that has lost its state. Failed reads (a fall to 0, or the code) are rejected even with an offset,
or drift would see no load and the meter would never count as silent.

**Rollbacks are judged on the registers alone.** The plan was to flag an offset that lasts 90 minutes. But honest
gateways get lasting offsets of both signs: from a frozen register, a clock set back, a glitch of which they saw one
step, and the error of the power that stands in for a step. So `rollbacks.py` keeps one history for each register.

**Signed times stand.** The inference of clock steps is gone. Opening registers in a record keep the total instead.

## Results
`python -m tests.market.rollback_study` has 300 trials for each size, with a reading each minute. The error is in
minutes at the rating. No rule flagged any glitch.

| Error | Rollbacks flagged: before | now | Readings rejected in glitches: before | now, without offsets | with offsets |
| --- | --- | --- | --- | --- | --- |
| 0.25 | 18 | 23 | 677 | 798 | 0 |
| 1 | 248 | 300 | 5,107 | 6,004 | 0 |
| 4 | 211 | 300 | 5,754 | 6,614 | 0 |
| 60 | 300 | 300 | 12,399 | 12,399 | 0 |

Offsets change no flag, and save every reading. The history for each register gains the flags. Most of the smallest
rollbacks are below a minute's load, so the register never falls. `market/metering` has 1,250 lines fewer.

On real processes with default cards and a sample each second, the status of none of these meters shows a
rejection, and the totals are right. The solves are those of a site that follows its row, with a threshold of 1 kW:

| Register | Minutes | Solves in 0.3.0 | With error bounds | Also with the row as the hidden power, and 10 Wh as coarse |
| --- | --- | --- | --- | --- |
| Heat, updated every 5 minutes | 68 | 41 | 48 | 6 |
| Heat, updated hourly | 188 | | 96 | 14 |
| A float with steps of 62.5 Wh, declared | 53 | 24 | 16 | 9 |
| The same with the default card | 53 | 75 | 56 | 54, and a warning |

A default of 100 Wh for electricity would cover that float too. It was not taken, since an exact meter with that card
would need over a minute to prove a step of 5 kW, and a missed solve costs more than a needless one.

A day with a code at the start, four glitches, four kills of the service, one loss of its state and a clock that was
an hour behind for 25 minutes was billed 2,880.000 kWh of 2,880 in its final run, with no flag. No interval was off by
over 0.22 kWh. The first try had moved 7.7 kWh: zeros left their energy in the offset, and the loss of the state then
looked like the end of a glitch. A failed read now gets no offset.

## What failed
| First version | Result | Now |
| --- | --- | --- |
| An explained jump moves the base at once. | A glitch in a meter's second reading cost its third too. | The next reading may follow either value. |
| A first step counts as a rise. | It excused a rollback of its size. | Only an excess over a neighbouring step counts. |
| Any jump from a first value is excused. | A small dip in the second reading cost the first interval. | Only a 0, or a jump beyond 90 minutes at the rating. |
| A low value is accepted once it passes the base. | Two needless solves for each dip of a gateway without offsets. | It stays rejected until a step can have undone it. |
| Drift counts only registers less offsets. | A spike of which only the fall was seen stayed in the drift: 20 kWh. | The span that ends the glitch takes it back. |
| The gateway marks every step beyond the card. | A wrong card would turn all energy into offsets. | A register that has paused may catch up, and the ledger's rejection names the card. |
| A provisional run trusts its window's first value. | An hourly register was billed 25% too much until the final run. | A first value that repeats is dropped like the others. |
| A rebase begins 1 ms after the last accepted reading. | A record at a boundary lost that boundary's reading. | A reading at that time goes by its arrival. |

An automatic rebase for unset registers was planned, and dropped: it needs a limit on installations, while the final
run can drop such values by itself.

## Limits
- A gateway without offsets, such as one of release 0.3.0, loses the repair of a high value that only falls back.
- The table of keys that were rejected before their installation is deleted. A reading that 0.3.0 rejected as
  `wrong_key`, or one of a key that an exchange named and replaced, can be accepted once that key is installed.
- The holder of a meter's key can understate its drift by positive offsets, within the meter's cap, without a gap.
- After a halt longer than the open days, readings are accepted at once, so the pages grow with the halt.
