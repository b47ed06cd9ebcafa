# Checks that outlast a rewrite of the market

## Problem

The solve controller and settlement were about to be rewritten, and at least 354 tests read their internals.
The one check on unnoticed rule changes could not fail. `regenerate --refactoring` pinned any source under which
one ledger of 174 blocks still replayed, and that ledger had no retry, correction, failed solve or default. It
accepted a disabled `_retry_infeasible`, and a `GUARD_DIVISOR` of 4 instead of 400. The pins also hashed every
module, so any two branches that changed a rule conflicted on them.

## The scenarios

`tests/market_scenarios` has 80 scenarios with real agents, which take about 60 core-seconds. They reach all 17
branches that reopen a solve, by a trace of the callers of `_open_solve` and by line coverage. They execute 86%
of the market's statements without the migrations, and that figure counts every compiled kernel as missed.

| Option | Result |
| --- | --- |
| Commands and output in one text file, as in etcd-io/raft | Not built. It needs a parser for sites and attacks, and regenerating would accept any result. Python states the assertions, and the transcript echoes the commands. |
| Exact transcripts, with rounds and times | Not built. Every change of the search would rewrite every file, and floating point in the sites could change them between processors. |
| Coarse transcripts, with 2% or 10 in the last digit | Chosen. All passed in two runs that added up to 0.3 W of noise to each site's references, and in one with numpy's and OpenBLAS's AVX code disabled. |

A wrong guess: readings every five minutes would save time and change nothing. A correction then began before a
site's meter had shown its step, and the unexplained flow went to the neighbour whose reading was old. The
scenarios use the real period, and produce a block every 2 s after a change of power.

The hardest branch was the site whose last answer contradicts its first, although admission has accepted each.
Its unit test edits the bid history. Withdrawing 1 W per round reaches it with signed bids alone.

## The pins

| Option | Result |
| --- | --- |
| Keep `--refactoring`, with a larger ledger | Rejected. Even all scenarios' ledgers replay unchanged under 39% of the planted changes. |
| Regenerate the pins in every merge | Not built. A pin that follows each change cannot fail, and each merge would add a binary file. |
| One pin file for each module | Not built. Two changes of one module still conflict, and the ledger always does. |
| A version is pinned or open as a whole, and a release is final | Chosen. A refactoring of released rules needs a new version. `compare` gives the evidence for one of open rules. |

The first 57 scenarios' entries compressed to 1.9 MB. The replay signs them again from the keys' seeds, which
left 544 kB, and recomputes each reading's previous digest, which left 159 kB. All 80 take 279 kB.

## Planted changes

`python -m tests.golden.mutations` drew from about 3,500 possible changes of release 0.3.0's market, with seed 0
and `--count 200`. Time allowed the first 113. They double a constant, disable an `if`, negate a comparison, or
swap `+` with `-` or `&` with `|`. Changes that have no effect were not removed from the sample.

| Kind | Count | The old ledger | The scenarios' ledgers | Assertions and transcripts |
| --- | --- | --- | --- | --- |
| Constant | 11 | 4 | 6 | 1 |
| Branch | 18 | 1 | 9 | 8 |
| Comparison | 25 | 13 | 16 | 14 |
| Operator | 59 | 18 | 38 | 28 |
| All | 113 | 36 (32%) | 69 (61%) | 51 (45%) |

The new ledgers detect every change that the old one did. A replay also sees a change that only alters the
state, or a result by less than a transcript's tolerance, as most doubled constants do. While a version is
pinned, the source's hash detects every such change by construction. While it is open, only the last column and
the unit tests apply, so the scenarios do not yet replace those: port a unit test before deleting it.

The two changes that `--refactoring` accepted now fail the hash, the replay and a scenario, and
`tests/golden/test_replay.py` plants them in every run.
