# Safety review

Model-reviewed, by a model that wrote none of the code. It read consensus, recovery, sync, epochs, the log, the
verifier, and the market's solve and admission against the invariants. It found no fork, no loss of acknowledged
data, and no way to flag an honest site. That is the result of reading, not a proof.

## Fixed

Each finding has a test that failed before its fix. The figures are from the 6-site district of `tests/market`.

| Finding | Effect | Fix |
| --- | --- | --- |
| Sync decided from a response's first block that it jumps ahead, and then filtered out blocks of later epochs. Invented blocks around a real, old checkpoint passed. | One peer moved a validator's tip from height 58 back to 18. Without a gap in its history, the validator would execute the ledger again from that checkpoint. | Keep a prefix, so the first block is verified. |
| The exchange held a site after 6 missed rounds, but the grace period covered it only after 12. The existing test used a cold solve, which takes 16 rounds. | A warm solve published the round-1 bid of an omitted site in round 11: its row was 99 kW off, and the price error 0.0176 instead of 0.0019. | A site is unheard after 6 rounds. |
| The grace period of 4 s allowed for block time that is 2 s ahead, but it can also be 2 s behind. | One block used it up, and the omitted site was held. | It also lasts 16 rounds, up to twice `grace_ms`. |
| A halt used up the grace period, and one of 30 to 60 s forced closing in the next round. | Sites that reconnected late were held; after a long halt, one round late was enough. | A halt restarts the period, or the solve if no whole period fits. |

With the grid missing for 12 of every 30 rounds (`benchmarks.rounds`, the districts of `stale-values.md`), the
market's fixes together raise an outage solve from 40/43 rounds to 47/48, and lower the worst lost opportunity from
0.47% to 0.18%. With 20% of bids lost, rounds change by at most one. A site that answers only every 7 to 12 rounds
can now make rounds wait during the grace period; that cost was not measured.

Rejected: counting at most 250 ms of each block towards the period. With most sites silent a round takes 2 s, so
the period would have lasted until forced closing.

## Open

- A site that was unheard for the last 13 rounds of a solve gets no grace period in the next. Omitting it there for
  8 rounds holds it (reproduced in the market alone). A censor lasts about 5 blocks and each successor 3 more, so
  this takes several faulty leaders in a row.
- After the grace period, or for up to 6 rounds within it, only the censorship check protects a site. Omissions of 4
  rounds moved its row by at most 5 kW.
- By reading only: followers do not enforce the spacing of idle blocks, so a leader can fill half a term with them.
- By reading only: each validator can end 4 terms at once by claiming to have rejoined. Ten of them can pass the
  lead to one of their own.

## Wrong guesses

- An array that declares 2^32 - 1 items does not make msgspec allocate them: 0.19, 0.21, 0.22 and 0.23 all refuse it
  as truncated.
- A zstd frame of fewer than 4 bytes of content does not break the joining of planes.
- Reordering a fallback and a change of bounds does not fine a site, since a fallback is checked against the card.
- The uses of TLS, libsodium, `fdatasync` and `sync_file_range` showed no fault. They were read, not tested against
  the libraries' sources.

## Changes to failing tests

| Change | Verdict | Evidence |
| --- | --- | --- |
| The checker evaluates nullifications at each vote | As strict | It uses the same signers as the check of notarizations. The planted skipping of views is still caught. |
| A restored backup cancels a wipe's forgotten terms | As strict | Only if no vote above the floor is missing. The planted vote from an empty disk is still caught. |
| A Byzantine validator may refuse an honest message | As strict | The rule still holds between honest validators. |
| The planted restart bugs blind only the guard | As strict | Both are caught by the rule that they break. |
| No quorum of clocks an hour ahead | Acceptable | That needs more than f faults, and up to a quorum less one is still drawn. The halt is now in `docs/promises.md`. |
| Rarer `BatchSpammer` bursts | The scripted test is as strict; seeds are weaker | Undoing either fix that it guards fails the scripted test. Seeds get bursts at 2, 4, 12 and 44 s, so their last solve seldom meets one. With the old rate, 40 of 40 seeds pass at n = 4, so the change hid no failure there. |
| The first repayment may be 1/12 short | As strict as its purpose needs | That is one of the step's 12 minutes. The second share keeps its 2%, and the account must now equal the sum of both. |

The seeds excuse every rollback that the boot check misses, whether or not a peer could have shown it. With that check
disabled `test_seeds.py` passes, and one test of `test_restarts.py` fails.
