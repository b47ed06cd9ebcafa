# Await a site only while it matters

## Problem
With [a rough mix of sites](rough-sites.md), 89% of the rounds' time went to rounds that awaited only a few small sites which answer after 2 to 6 s. Any lagging site paced a search from step 40 on, or from when the others had converged.
In a quick solve such a site was never heard at all. It missed the grace period, its agent asked for another solve, and that one ended without it too: in one process, 7% of the triggers gave it a row of its own within 30 s.

## Design
One function, `certificate.find_outdated_bids`, says which standing bids could change the result. They count in tests 1 and 2 in full, so the certificate is the same. `solve/renewals.py` derives the rest from it.

| The site | Its last bid passes | Its last bid is outdated | It has no bid |
| --- | --- | --- | --- |
| Small and lagging, or *detached* | Nobody waits | It gets one new request, and rounds wait for it alone | The same |
| The same, but it takes over a grace period | Nobody waits | The plan is provisional, and its repeat waits | It keeps its last row, and a repeat waits |
| Has stopped answering | Nobody waits | A grace period | A grace period, if it was in the last solve |

- **A constant request.** An answer depends only on `D` and `z - D p`. Keeping both makes all bids under way equal. So the ledger can accept each of them, the agents need no change, and a leader has nothing to choose.
- **The step of a renewal** is the others' slope, with which the site solves the district's own problem in one answer.
- **A site that sets a price** makes renewals swing between the others' steps. Once a renewal leaves half of its regret, it paces the rounds, and [has a model](slow-supplier.md).
- **A leader** can make a site seem slow. So a detached site without a bid keeps the 16 rounds in which a censor is removed.

### A row that the site did not sign
This part of the design, and the table's second row, [were undone](bugs/bug-late-site-gets-unsigned-row.md): every solve now waits for such a site.

A site that answers in 6 s is responsive, and a plan at 1 s cannot have its bid. It keeps its last row there, as it did before, and the plan is certified only if it passes the tests of a held site.
A repeat follows at once, even after a certified plan, waits for the site, and gives way to any trigger. So the site now has a signed row one answer later, where it used to get none. Each trigger costs a second solve for that.

A site that was in the last solve and has no bid still gets a grace period, whatever its size. Nothing bounds its regret, since its inputs may have changed, and it may answer within that period. It costs 2 s once, and nothing while it stays silent.

## Results
These are `benchmarks.slow_sites --congested` in simulated time, with 400 sites and seeds 2 to 5, which the work used. Other changes landed between the rows.

| Version | Trigger to schedule, p50 / slowest | Certified within 30 s |
| --- | --- | --- |
| Detached sites | 3.2 / 24.8 s | 11 of 17 |
| With one push at a time in closing | 2.8 / 6.9 s | 12 of 16 |

Seeds 41 to 48 were not used for tuning. At commit c05dabc7 their 32 triggers took 2.7 s in the median and 12.5 s at most, and 22 had a certified plan within 30 s. So the median meets its target of 3 s, while the slowest misses 8 s and the share misses 90%.
The five solves of over 8 s had 101 to 164 ordinary rounds.

With `--site-faults late-site --sites 40` and seeds 41 to 48, a certified plan takes 1.3 s in the median and 2.6 s at most, against 1.0 and 1.6 s without that site. On real processes, the outage beside a kiosk that is 1.8 s late takes 2.6 s instead of 36 to 62 s.

**Closing with late sites.** The slowest solves then had no slow site in them, but took 200 to 340 rounds beside a tenth on 4G. Closing timed out again and again. Each push starts from the site's last bid, so five pushes under way were five chains that overwrote each other.

| Closing, in the roll and the drift solve of seed 3 | Seconds | Rounds |
| --- | --- | --- |
| As before | 27.7, 16.6 | 334, 198 |
| Rounds await the late sites | 6.8, 4.3 | 61, 29 |
| They do so from the sixth step | 6.4, 3.5 | 65, 32 |
| **A late site's push is repeated until it has answered** | 5.7, 3.4 | 64, 35 |

The last needs no waiting, so no site can stretch a round by it.

**The differential** ran with `--first-seed 301 --districts 16 --solves 6 --max-sites 40`. Each cell has the certified and the published plans, and the 99th percentile of the warm solves' rounds.

| `--fault` | Before | After |
| --- | --- | --- |
| `none` | 90 of 90; 94 | 90 of 90; 94 |
| `missing` | 90 of 90; 163 | 90 of 90; 163 |
| `late` | 88 of 90; 340 | 89 of 90; 257 |
| `grid` | 84 of 90; 594 | 91 of 91; 134 |
| `stalling` | 16 of 82; 254 | 17 of 84; 233 |
| `restarting` | 51 of 87; 231 | 59 of 86; 226 |

None of these had a violation. One version also repeated the pushes of sites whose bids were only lost. With `missing`, seed 314 then closed at a proof with a price that was 5.4% off, where its closing otherwise fails and the search goes on. So the certificate could pass that error, [until a later fix](bugs/bug-missed-rounds-end-swing-test.md).

## Silent sites
They, and not the slow ones, keep plans provisional. At 400 congested sites, the first roll of each of four seeds had a silent denier, and rightly: its feeder's price went from 0.29 to 0.52, or from 0.17 to 2.15, while it had 58 to 334 kW of room.
A denier with over 1/512 of the widths used to deny at any prices for two hours. It is now tested against the prices before its first denial, so it stops once they return. In those seeds they did not.

Of the ten triggers of seeds 41 to 48 without a certificate, at least eight are in two districts with a silent denier. In one of those, a site that replays its first bid denies too.
A prototype stopped counting a site that is not wide once a repeat had awaited it in vain. It certified 25 of 32 instead of 22, since the replaying site still denies. It weakens the certificate, and was not committed.

## What failed
The first four rows have 60 congested sites with three that are 0.5 to 6 s late, an outage, and eight seeds. Their figure is the time spent solving. All but the third predate a fix of the first renewal's reference.

| Option | Result |
| --- | --- |
| A renewal's step is 1, **1/2**, 1/4 or 1/16 of the others' steps | 625, **602**, 696 and 802 s |
| Renew early, once the gap is within four times the limit | 626 s against 602 s |
| Pace unless a renewal leaves under a quarter of the regret, or **half** | 629 and **614** s |
| Pace after three renewals, or after one if the site would deny as a held one | 602 s, but it paced a site whose step had only been too small |
| Detach 4G sites too, from two or three rounds late | 400 sites took 6 to 12 s instead of 2 to 3 s. Each renewal costs the others a whole new search. |
| Pace for a wide site on 4G. I expected a gain, since it took 113 to 197 rounds against 14. | At 300 ms and 40 sites, 7.2 s against 4.4 s. Closing caused about half of those rounds. |
| Adapt the weights while a converged search waits | All sites seemed rigid. So the slow one seemed large, and its renewal's step was too small. |
| Await every site that asks for a solve and is not heard | One that only asked delayed urgent solves by 10 s, and kept solves open for 31% of the time. Now only a repeat awaits it, once a minute at most. |
