# A laggard caught up more slowly than the ledger grew, and slowed its rounds

**Found by** the tester of backlogs and slow links, a model, with real processes, and by a design review in the simulator.

**Symptom.** At 400 sites and 20 Mbit/s, one validator that restarted 115 blocks behind doubled the time of a round, so the next solve failed. If it restored the quorum, the ledger resumed after 22 s instead of 10. In the simulator, with answers that took 200 ms, a lag of 41 blocks grew to 204, and the laggard still admitted all of its clients.

**Cause.**

- A fetched round had 350 kB, against 85 kB for its live batches, and each page of 1 MB held the server's link for half a second.
- A page had a fixed size, so an answer that took longer than its blocks' rounds lost ground. The timeout did not follow the answers' duration, so the same page was requested from several peers.
- No snapshot was offered below a lag of 128 blocks. Above it, the server read and checked its whole snapshot for each page, and only then found it too old.

**Fix.** The [design](../catch-up-under-load.md) has the options.

- A page travels as each entry's difference from its signer's previous one: 45 kB a round.
- A page has three times the blocks that the ledger has gained since the last request, and the timeout is at least twice the fastest peer's time for one. A peer that sends less, or is slower, does not stay the source.
- The server compares heights and sizes before it reads a snapshot, and sends it whenever that is cheaper.
- A validator that is over 8 blocks behind admits no site's agent or meter.

**Test.** `tests/simulator/test_continuous_solves.py`: `test_lag_shrinks_although_an_answer_takes_several_rounds` and the three after it; `tests/validator/test_packing.py`.

**Cost.** Packing takes about 3 ms per MB on each side. The messages between validators have changed. A peer that trickles a large answer can now hold a validator that is 5 to 16 blocks behind for 2 s, and one that is further behind as long as for a snapshot.
