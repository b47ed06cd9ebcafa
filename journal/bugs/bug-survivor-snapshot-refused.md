# After a quorum's loss, nobody accepted the survivor's large snapshot

**Found by** the tester of recoveries, a model, with real processes.

**Symptom.** One of four validators held all 844 blocks, and a state of 24 MB. The other three started empty, refused its snapshot twice a second, and reported it as unreachable. No recovery could keep its blocks.

**Cause.** [The limit on a response](bug-large-state-blocks-catch-up.md) and the time for its transfer allowed for a snapshot only if f + 1 peers were ahead. After the loss of a quorum, at most f are.

**Fix.** A verified proof above the own tip also counts, once a quorum has been heard. The limit then follows the highest claim of the peers that are ahead.
A proof alone would not do: a faulty peer that greets a starting validator first could claim any size.

**Cost.** While at most f peers are ahead, a dishonest one among them can make a laggard buffer up to `MAX_STATE_BYTES`, and wait for it. No other peer knows the true size then.

**Limit.** A large snapshot is still refused, and requested again, until a quorum and one of the snapshot's holders have sent their present statuses.

**Tests.** `tests/simulator/test_continuous_solves.py`: `test_large_state_is_fetched_from_the_survivors_of_a_lost_quorum`, `test_claim_without_a_proof_raises_no_response_limit`.
