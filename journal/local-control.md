# Local control by ordered penalties

## Problem

Local control had grown one rule for each reported fault: a surcharge on heat above the repeated row, a first solve that
fixed the set-points of a supplier's loads, another that kept a CHP with a ramp idle, and a tracking step of 0.1 W for a
supply. Two faults remained: [the idle CHP](bugs/bug-local-control-stops-own-boiler.md) and
[an idle heat store](bugs/bug-local-control-leaves-store-idle.md). Each rule was really a statement that one goal outranks
another.

## Decision

The site solves its ordinary problem once, with one penalty for each goal (`site/local_control.py`). The penalties are
multiples of the site's highest marginal cost, so the order holds in any currency and for any fuel price. A store's final
level becomes a goal, by one variable that counts as stored energy in the last interval.

## Options

Each row plans 1,000 random sites, half of them with connection limits that bind, and a repeated supply that is mostly
out of reach. Times are CPU time.

| Option | Needed the slow solver | Violated a constraint | p50 / p99 |
| --- | --- | --- | --- |
| The earlier rules | 527 calls | 0 | 12 / 295 ms |
| Penalties of 2, 4, 8 to 16 and 128 | 418 | 0 | 9 / 73 ms |
| 3, 8, 16 to 32 and 256 | 477 | 1 | 10 / 73 ms |
| 4, 16, 48 to 96 and 1,024 (chosen) | 523 | 1 | 10 / 77 ms |

Narrow ratios are better conditioned, but a store's losses or a heat pump's COP would then reverse the order. Solving one
linear program for each goal would be exact. I did not build it, since it takes four solves instead of one, and an agent
under local control plans again after every measurement.

I first assumed that the solver's retries were needed only for tracking. But 3 of 4,000 sites failed without them, one
with an error of 9e10 kW, because penalties of 1e5 stand beside a smoothing of 1e-3. A failed self-schedule is now repeated
with a stronger smoothing, and none of 3,000 sites fails.

## What else changed

- A heat load is no longer shed because it is worth less than the site's own heat.
- Surplus heat that no site takes goes to the site's own dump or store.
- A site with a heat store and no source empties that store before its first schedule, instead of drawing heat that nobody supplies.
