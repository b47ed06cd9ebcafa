# The successor of a padding leader was replaced too

## Symptom
`test_leader_cannot_raise_its_timeout_by_padding_its_blocks` expects one leader change. With seeds 0 to 17 there were two in four runs: the honest successor committed one block, and was then replaced.
Those runs ended after 3.1 to 3.5 simulated seconds, and the others after 3.1 to 3.4. Each published its schedule, and no safety check failed.

## Cause
Followers fetch the batches that a proposal names, and keep them in their pools when that proposal is abandoned. The successor then selects the padding like any other batch.
It is on probation, with a timeout of 100 ms. In all four runs the largest block had 240 costly entries, which take 96 ms. In most of the others it had 200.

## Fix
A follower's deadline now never precedes the end of its own execution of the proposal, plus twice the usual share of that time; see [slow-blocks.md](../slow-blocks.md). The successor still executes the padding once, and that block counts as late, but one block cannot exhaust a budget.
With seeds 0 to 39, each run now has one leader change.

## Options that were not needed
| Option | Risk |
| --- | --- |
| Drop fetched batches when a term ends | Those of an honest relay would have to be reported and fetched again. |
| Limit a block's costly entries while its leader is on probation | Followers must not take the omission for censorship. |

**Test:** `tests/simulator/test_costly_blocks.py`, `test_successor_of_a_padding_leader_keeps_its_term`.
