# A handover's proof exceeds the frames that carry it

**Found by** the tester of the limits, a model.

**How it showed.** A replacement of a validator applied in the block after a publication. With 600 congested feeders and a scarce tariff, that header listed 27,600 capped prices in 317 kB. After a crash of all validators the successor could not get the proof, so the ledger stayed halted.

**Cause.** `capped_prices` had one item for each feeder and distinct price, without a bound. The handover exchange accepted 256 KiB whatever the district's size, which the `missed_solve` of 100,000 sites exceeds too.

**Fix.** A block with over 256 capped prices has them in a document, which the gateway reads with `read_capped_prices`. The handover exchange and the witnesses' links accept 2 MiB, as the peer links do.

| Sites | The largest proof of one header, with every field at its bound and 256 signers |
| --- | --- |
| 400 | 0.63 MB; 3.2 MB with 400 feeders before the fix |
| 40,000 | 1.01 MB |
| 100,000 | 1.71 MB |

A header of rules version 4 is permanent. The new limit holds each one that fitted that release's peer links, which is about 3,800 such feeders. A larger one has no way out.

**Other options.** A denser encoding in the header still needs a bit for each feeder and cell, which is 240 kB for 10,000 feeders. A document for every block would add a read to the usual case.

**Cost.** A member can make a starting validator buffer 2 MiB for each key, instead of 256 KiB plus 32 bytes per site. A block with that document takes no step of a final run.

**Still open.** A recovery's header holds the proofs of all handovers that it discards, and nothing bounds their sum. It takes about a hundred of them with 256 validators, or a few of the largest. By the code, the exchange also sends all proofs from the genesis on within 1.5 s and two round trips, which a slow link may not do for large ones.

**Tests.** `tests/validator/test_header_size.py`, which fails for a new field without a bound, and has the recovery as an expected failure; `tests/gateway/test_capped_prices.py`.
