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
