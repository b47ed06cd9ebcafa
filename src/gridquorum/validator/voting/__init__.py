"""When this validator proposes, votes, wants another leader, and may vote again after a boot.

A validator complains about a leader for one of these causes, and can withdraw the complaint. A complaint also
covers the next terms that would fail at once, so each of them costs only one vote.

- Down: the leader is disconnected or silent, while a majority is not.
- Late: its lateness exceeds its budget; see `consensus/pacemaker.py`.
- Stale: its proposal is too old for this validator, or for a peer without which it can get no quorum.
- Dishonest: it equivocates, proposes an invalid block, doubles the rate of idle blocks, or keeps omitting a
  batch that a quorum has reported.
- Skipped: it has failed twice in a row. Or a reachable leader was removed in this solve, after which a hash
  samples one term in `isqrt(f)`.
- Due to hand over: no solve is open and half of the term is used, or a rejoined validator waits for the next
  term.

While f validators are down, all others are honest, and each of their delays holds up the block. The allowance
is then longer, no reachable leader is skipped, and the leader waits for no acknowledgements.
"""
