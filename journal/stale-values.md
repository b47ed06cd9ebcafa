# Missing and late sites

## Problem
A round cannot wait for every site, yet the published vectors must balance, and a leader must not be able to
shape the schedule by choosing who is heard.

## Prototype results
These figures come from an in-process prototype that preceded this code. Failed solves, of 12 each:

| Option | Failed |
| --- | --- |
| A pure block-coordinate update that leaves silent sites out | 12 |
| Discard late answers | 7 |
| ARock-style delayed increments | 4 |
| Drop a missing site's weight at once | 1 |
| Reuse the last vector | 0, but a cost gap of 0.93% |
| **Assume the reference for 6 rounds, then hold the last vector with no weight; count late answers** | 0, worst gap 0.21% |

Median rounds of the chosen rule, cold / roll / drift, with decay 3/4:

| Fault | Rounds |
| --- | --- |
| 20% of sites missing at random in each round | 61 / 29 / 20 |
| 10% always silent | 45 / 22 / 20 |
| The grid connection missing for 12 of every 30 rounds | 72 / 43 / 26 |
| 10% of sites and the energy centre always 1-3 rounds late | 72 / 37 / 34 |

## Decisions in the state machine
- **Grace covers sites that fall silent during a solve**, not only those never heard. Otherwise a leader could
  admit a site's first, far-from-optimal answer and censor the rest.
- **Grace is measured from the start of the solve or of the term**, not from each site's last bid, so no
  pattern of answers can extend it. A site that was silent at the end of the last solve gets none.
- **Rounds spent in grace neither lower the level nor count towards forced closing.** At 50 ms a round, 4 s
  are 80 rounds, more than forced closing allows.
- **A round waits only for sites that were punctual in the last 4 rounds.** Every 8th round also waits for
  late sites, because a site that is one round behind otherwise never catches up.
- **Only a site's newest bid in a block is used.** An older one would move its reference backwards.
