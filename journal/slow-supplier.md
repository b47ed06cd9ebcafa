# A model of a large slow site

**Problem.** With 400 sites and the largest supplier answering after 2 s, the slowest plan took 23 s and a certified one 82 s. The limit is two answers, or 4 s.

## Where the time went

Nearly all of it was waiting for that site, for three reasons.

| Cause | Cost |
| --- | --- |
| Every round of the exchange needed an answer | 10 to 50 answers for a warm solve, mostly because the *other* sites had yet to agree |
| Only a bid for the open round ended it | An answer after 2.05 s missed the window of 2 s, and was seen when the next window ended |
| The search ended six rounds before the plan was due | The first plan came after 21 to 27 s, and its repeats had 16 rounds each |

The simulated fault delays each bid, so it is latency, as is a slow link: the client and the relay pass on every bid. An optimizer of the site's own is serial: the agent finishes one request, and then takes the newest.

## Decision

Between two answers, the other sites converge against a quadratic model of the slow one (`exchange/response_model.py`), which is then asked at the prices that they have found (`solve/slow_exchange.py`). It has one request at a time, which suits both kinds of slow site.
A late bid ends the round that repeats its request. After two answers, the others balance around the signed bid for a provisional plan.
The model [does not apply](bugs/bug-model-of-slow-sites-stops-plans.md) to several large slow sites, or while the duality gap has widened.

## Results

The table has the seconds from a roll or drift until a schedule, and until a certified one. Each district also has a tenth of its sites on 4G, and restarting agents. The first four rows are in simulated time, with 40 sites and the eight seeds on which I tuned. The runs before ended earlier, so they have no maximum until a certificate.

| The supplier | Before: schedule, p50 / maximum | Certified, p50 | After: schedule, p50 / maximum | Certified, p50 / p90 / maximum |
| --- | --- | --- | --- | --- |
| On a link of 0.7 s | 15.9 / 26.0 | 16.5 | 6.2 / 9.2 | 10.4 / 23.8 / 40.8 |
| On a link of 2 s | 20.7 / 26.8 | 92 | 5.3 / 13.6 | 18.4 / 39.6 / 86.5 |
| Computes for 2 s | 22.9 / 28.6 | 117 | 6.5 / 9.2 | 21.7 / 38.1 / 65.3 |
| On a link of 4 s | 22.9 / 27.6 | 256 | 9.3 / 10.2 | 33.1 / 67.7 / 176.9 |
| 2 s, 400 sites, simulated time, new seeds 24 to 26, nine triggers | | | 5.7 / 6.0 | 20.2 / 29.0 / 29.0 |
| 2 s, 400 sites, 31 real validators on 32 cores, new seed 33, three triggers | | | 9.9 / 11.4 | 23.5 / 23.8 / 23.8 |

The last row is `benchmarks.resolve --site-faults slow-supplier --minutes 11`, whose seven schedules passed the central check. It was measured before [a divergence](bugs/bug-secants-diverge-against-model.md) was fixed. Runs of seeds 6 and 32 passed their limit of 170 s on a contended host, and left no figures.
In the run of seed 33, rounds that awaited the supplier alone took 63% of the time, and those with sites on 4G 24%.

Before that fix, seed 9101 stayed uncertified for over 90 s on real processes. In simulated time its three repeats then took 41 s each and stayed provisional. A later version, which has that fix, certifies its roll after 23 s.

**What stands in the way of 8 s.** The roll took 6.8 s there, and the two drift solves 9.9 and 11.4 s. I have no trace of those two. Their rounds take 130 ms instead of the simulated 55 to 100, they meet restarting agents, and a revision for further drift begins the count of two answers again.

## The model

These are the means of the answers until tests 1 to 3 pass, in a floating-point prototype with 48 warm solves of eight generated districts of 20 to 60 sites. A solve counts at most 30. Eight follow an outage, which needs about three times the answers of a roll.

| Variant | Answers |
| --- | --- |
| No model | 17.9 |
| A fixed slope, which is the site's first step | 17.7 |
| Secant slopes, which change by at most 2 / 4 / 16 times | 8.3 / 7.8 / 8.2 |
| **The square root of the secant's change, by at most 16 times** | **6.9** |
| At most 5 / 10 / 20 modelled rounds for each answer | 9.5 / 7.8 / 7.5 |
| The site is asked with the others' summed step / a quarter of it | 8.0 / 10.3 |
| Modelled rounds before the first request | 7.4, against 7.8 |

So all of the gain comes from the slopes.

## Several requests in flight

A floating-point prototype compared the policies on 16 warm searches of four districts of 20 sites, with a latency of 20 rounds and the same model. It is in the commit "Compare one request at a time with requests in flight", as `benchmarks/requests_in_flight.py`.

| Requests | Latencies until tests 1 to 3 pass: mean / maximum |
| --- | --- |
| **One at a time**, on a slow link or to a slow optimizer | 5.0 / 9.3 |
| One in every round, on a slow link | 3.3 / 8.0 |
| One in every round, to a slow optimizer | 6.9 / over 30 |

A slow optimizer then starts on a request that does not yet reflect its last answer. The gain on a link is an upper bound, since the prototype stops at the first request whose answer would pass, and a real solve would have moved on by then.
Using it would need a test of which kind a site is, and rounds that never pause. So I kept one request at a time.

## What failed

The figures are the mean seconds until a certified plan, in simulated time with 30 sites and eight seeds. The chosen rules take 17.6 s.

- **A smaller step for the site near the optimum**, so that it follows its reference and the imbalance passes test 3. I expected this to save the last two answers. A quarter of the weight took 42.6 s, since the damped weights never recovered.
- **Letting the search go on around the standing bid**, to get the two rounds of test 3. Where only the slow site is flexible, no asked site moves, so the test demands an exact balance. And the price drifts from that site's marginal value. Such searches stayed unproved for ten answers at a twentieth of the gap's limit.
- **Not counting modelled rounds as steps.** Nothing then damps the prices: 41.7 s.
- **Ending the modelled rounds on the duality gap alone.** Near the optimum they ended after one round with the imbalance unchanged, and one repeat took 17 answers.
- **Giving up a closing around the standing bid after one round without progress.** The first anchored round often raises the imbalance: 20.9 s. It now ends when a price runs away.
- **Balancing with sites that are a few rounds late.** With 40 of 400 sites on 4G, each late answer undid the balance, which stayed at 100 to 700 kW for 48 rounds. One plan took 24.7 s. Such sites now stand too, and it took 6.5 s.
- **An early plan at any gap.** After an outage, one had a price of 0.22 instead of 0.40.
- **A least slope of 1/32 of the site's width**, instead of 1/4096: 21.2 s.

## What it costs

- All rounds beside a slow site are full, since an active set's renewal would cost an answer.
- The site is a denier of each early plan, and pays the worse of its prices and the certified ones. It was that of nearly every plan before.
- A solve has about eight times as many rounds for each answer.
