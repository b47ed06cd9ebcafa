# The read API

## Problem

Members need HTTP reads, metrics and a dashboard. A validator runs on one event loop, so any work for a reader
delays its votes, and it holds every site's bids, so a mistake in its access rules would leak them.

## Where the server runs

| Option | Verdict |
| --- | --- |
| An HTTP server in each validator | Not built. Encoding one schedule as JSON takes 8 ms, about a tenth of a round, and a reader would have to trust that validator. |
| A process that reads a validator's disk | Not built, except for ended simulations. Only validator owners could run it, and it would need access rules of its own. |
| A light client with a member's key | Chosen. Validators enforce what it may read, and every value is verified by the code that sites use. |

Validator health is a `StatusRequest` on the client connection. Headers could not replace it: a certificate names
only the first quorum of signers, so a slow validator and a dead one look alike.

"Actual" needed a public total. It is in the bills' summary, computed once per interval, and not in `Outcome`, which
is in every round's header. The net total would have been useless for heat, where it is always near zero, so it is
the sum over the sites that draw.

The remote client first looked like a second verifier. Instead `Reader` was split, and `RemoteReader` replaces only
the transport, so the statement's collector also runs over HTTP unchanged.

## Endpoint times

400 sites, 4 validators, a shared AMD EPYC virtual machine, `benchmarks/read_api.py`. Medians in ms, one run each.

| Endpoint | First version | Now | Change |
| --- | --- | --- | --- |
| `/v1/statement`, 4 intervals | 1,568 | 0.4; the first request still 1,559 | Keep the last answer until the next bill. The time is 152 reads at the paced rate. |
| `/v1/schedule` | 8.4 | 0.6 | Keep the encoded rows, and encode only the height around them. |
| `/v1/proof` | 10 | 10 | None: it is the pacing. |
| The rest | 0.2 to 1.4 | 0.3 to 2.0 | None; the difference is noise. |

## Does it slow a round?

Eight clients requested blocks without pause, and a ninth `/v1/solves`, during two solves of 50 rounds. 400 sites
and 4 validators had three cores, and the gateway and its clients a fourth, on a machine with other load. The modes
alternated.

| Gateway | ms per round in the second solve | Reads in the run |
| --- | --- | --- |
| None | 138, 158, 168 | |
| Paced | 159, 182, 164 | 342, 329, 153 |
| Pacing removed | 166, 152, 182 | 1,285, 1,274, 3,292 |

The ranges overlap, and both gateway modes have a mean 8 to 9% above none, so this run neither shows nor excludes a
small cost, and does not show that pacing helps. The case for pacing is a bound. Over 186 heights of a stored
400-site ledger, a read cost this much CPU:

| Query | Median ms | Worst ms |
| --- | --- | --- |
| Header | 0.1 | 0.9 |
| Schedule, own row, own bill, bills' summary | 0.3 to 1.0 | 3.1 |
| Block, own entries | 0.4 to 0.8 | 12.5 |
| 64 headers | 6.8 | 9.4 |

Five reads a second are therefore at most 6% of one validator's core. The limit is per gateway; a member that runs
its own client is limited only by the validator's frame rate.

## What went wrong

- The first loader gave up if any of the last 96 bills was missing. Validators that had moved old segments away would
  have kept the gateway from serving the schedule in force. Only the latest documents are required now.
- The interval in progress is in neither the schedule in force nor a bill, so the loader goes back through earlier
  schedules until every unsettled interval is covered.
- The first screenshots had filled areas on an axis that did not start at zero, which exaggerated the peak, and
  outlined dots that hid the plan under them. A validator card with only its tiles was mostly empty.
- When the demo ends, its validators stop, which a live gateway would report as a lost quorum. The demo restarts the
  gateway on the recorded ledger, at the same URL.
