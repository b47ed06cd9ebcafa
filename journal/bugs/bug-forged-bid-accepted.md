# A block accepted a bid with an invalid signature

**Found by** a comparison of the manual with the district's requirements, by a model.

**Symptom.** A site gave its faulty relay a bid with a false signature and true MACs. The round counted it, so it moved that round's prices, and the site could later deny it.

**Cause.** Validators authenticated a bid by [its MAC](../signature-checks.md), and checked the signature only before the bid was published or punished.

**Fix.** Execution checks the signature of each site's newest bid in a block, the only one that can be accepted. A false one is rejected as `bad_signature`, flagged, and holds its site for the solve.
The result depends only on the block, so it is deterministic, and the audit repeats it. A relay cannot add checks by padding a block, since there is one such bid per site. MACs still decide only who votes.
The check at publication and the reports that shared it had nothing left to do, and were removed with their tests. A forger's earlier vector is now signed, so an overdue solve keeps it, like any other violator's.

**Not chosen.** If `f + 1` validators checked each batch and reported it, each would do 11/31 of the work. But every round would wait for those reports, and one silent validator would send everyone back to checking its share.

**Cost.** `python -m benchmarks.resolve`, with 31 validators on one otherwise idle machine of 32 cores:

| | Before | After |
| --- | --- | --- |
| 200 forced rounds of 400 sites, three runs | 15.1 to 15.4 s | 21.6 to 24.1 s |
| ... a validator's CPU time per round | 59 to 60 ms | 89 to 100 ms |
| 4,000 sites, one run: cold solve, roll, drift | 14.0, 7.4, 1.6 s | 16.2, 7.7, 1.9 s |

Separate machines, faults and 40,000 sites were not measured. At 55 us per signature, a core of its own needs 4.4 s more for 200 rounds of 400 sites, and 2.2 s for a full round of 40,000.
That also applies on slow or [lossy links](bug-lossy-bare-quorum.md), where 200 rounds under faults were already near the 60 s: 57.6 s at 20 Mbit/s under mixed faults would become 62 s.
The simulator charges 36 ms for each 400 bids that a validator has not checked yet. With 13 validators that takes a round from 96 to 136 ms, against 76 to 115 ms above.
Charging it to every block instead made five timing tests miss their limits.

**Tests.** `tests/simulator/test_forged_bids.py`, and `test_bid_with_an_invalid_signature_is_rejected_by_its_own_block` in `tests/market/test_admission.py`. The simulator's ledger checker no longer exempts dishonest sites from this rule.
The promise checker requires a valid signature of every accepted bid. `test_admission.py` also counts the checks of a padded block, and covers a forger in an overdue solve.
