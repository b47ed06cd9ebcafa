# Many rulings make one step of a final run take rulings times sites

**Found by** the tester of the limits, a model.

**How it showed.** After a fault of many meters, the owners dismissed 16,000 cases of 20,000 sites. In that day's final run the ledger made no block for 26 s, and each validator's memory grew by 1.8 GB.

**Cause.** `settle_gaps` read all sites for each ruling, and returned a posting with a value for every site, also for a repeated ruling on one balance. The step then searched sequences of rulings for each ruling.

**Fix.** The sites are indexed by node once. A balance's first ruling reads its own sites, and all rulings add to two postings. Only the restitutions that are kept get their table of weights. In 1,800 random intervals with 59,202 rulings, the accounts and the summed postings equal those of the old code.

| The slowest step at 4,000 sites, with a ruling for each, in ms of CPU | Before | After |
| --- | --- | --- |
| One feeder | 1,059 | 69 |
| A feeder for each site | 1,937 | 193 |

**The same mistake elsewhere.** Each ruling and each exchanged meter copied a monitor's arrays by balance, in both runs. The liable cases were compared with every restitution, and each liable ruling blocked its payout on its own. All now take one pass. Adjustments and invoices are linear already.

**Not bounded.** Rulings that refill one balance from its children in turn, while many sites are liable for it, take the children times those sites.

**Test.** `tests/final_run/test_mass_rulings.py`. `benchmarks.block_work` times the step.
