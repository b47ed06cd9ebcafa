# Checks that outlast a rewrite of the market

## Problem

The solve controller and settlement were about to be rewritten, and at least 354 tests read their internals.
The one check on unnoticed rule changes could not fail. `regenerate --refactoring` pinned any source under which
one ledger of 174 blocks still replayed, and that ledger had no retry, correction, failed solve or default. It
accepted a disabled `_retry_infeasible`, and a `GUARD_DIVISOR` of 4 instead of 400. The pins also hashed every
module, so any two branches that changed a rule conflicted on them.
