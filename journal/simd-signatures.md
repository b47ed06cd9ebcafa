# Signatures in eight lanes

## Problem

With 400 sites and 31 validators, a validator spent 57 ms of CPU time on a full round: 27.6 on bids' signatures, 2.1 on votes', and 0.7 on those of its own sites' bids.
A block was executed once a round, and each bid checked once, so there was no repeated work to remove.

## The library

| Source | Found |
| --- | --- |
| PyPI, `ipp-crypto` 2026.2.0, by Intel | crypto_mb under Apache 2.0. It lists four libraries of `intel-cmplr-lib-rt` as needed, which has a proprietary licence, and imports no symbol from them. |
| Debian | No crypto_mb. `libipsec-mb-dev` 1.3 is Intel's other multi-buffer library, and its header has no Curve25519. |
| conda-forge | No package matches `*ipp*crypto*`. |
| A build from source | Not tried. It would be free, but needs a C compiler on each validator's machine, or our own wheels. |
| Empty stand-ins for the four libraries | Not tried. They would need a linker too, and break silently once a build uses one of them. |

So it is an optional extra. libsodium takes 70 us for a bid on this AMD EPYC, and crypto_mb 10.7 with full lanes. A call takes 80 to 100 us however many lanes are used, so a single signature goes to libsodium.

## One definition

crypto_mb's source compares S with the order limb by limb, which passes most unreduced values, and has no test for small orders or non-canonical keys. It does refuse a key that is not on the curve,
and compares the encoding of the recomputed R, as libsodium does. So the two compute the same function wherever S is reduced and both points are ordinary, unless one has a bug in its arithmetic.
`protocol/bulk_verification.py` trusts only that case, and only an acceptance.

The tests look for such bugs in three ways: crafted cases in shuffled lanes; every message size, since a wrong padding would be another hash function; and every pattern of lanes that fail early, since the
library skips its last step if all have. Without the test of S, three unit tests fail, and so does the committee of real processes: a quorum commits an entry that libsodium refuses.
A carry bug that random inputs do not reach remains possible, which is why the audit uses libsodium alone.
`python -m tests.validator.signature_cases 15000 7` found no difference in 180,000 cases.

## Votes and the relay's own bids

Votes arrive one at a time, so they must wait for a group. A group is checked when it has eight votes or may complete a certificate, so no certificate is later than before.
The rules that need f + 1 votes get them at once while the validator's own vote is open, and anything else within the 10 ms of a deferred step. The prototype had left those out.
Without lanes nothing waits, and the timing model gave the same times as before.

A relay needs a bid's verdict only for its batch, unless another key has forwarded that bid. With lanes it checks them all there. Without, that would add all their time after the last bid.

## Each change's gain

Runs that follow each other were useless: on this shared machine the same code took 57 ms in one, and code with a third less work 61 in the next. So one district of 400 sites and 31 validators ran
all variants at once, four or five validators each, on four cores with the protocol's clocks slowed eightfold. The variants moved to other validators between the three runs. The machine's load was
about 100, which makes every time 1.5 to 2 times that of the first profile.

| CPU ms of a validator per full round, cumulative | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| libsodium | 87.9 | 87.6 | 113.7 |
| Entries in lanes | 70.7 | 67.2 | 94.3 |
| Votes in lanes | 68.9 | 64.7 | 91.5 |
| Deltas in a kernel | 66.2 | 62.0 | 87.5 |
| A precheck's batches as one table | 64.5 | 60.4 | 87.8 |
| The relay's bids in lanes | 65.1 | 59.3 | 89.2 |
| libsodium, with the kernel and the one table | 87.7 | 86.1 | 110.4 |

The last two changes are within the noise there. All variants had the compiled checks of kernels' arguments. These were timed alone, alternating three times:

| Task | Before | After |
| --- | --- | --- |
| A relay takes 13 bids and makes its batch, ms | 1.40, 1.17, 1.30 | 0.47, 0.44, 0.45 |
| ... 129 bids, as at 4,000 sites | 11.8, 8.6, 8.8 | 2.3, 2.6, 2.6 |
| A short kernel call, with its checks in Python and in machine code, us | 4.2, 6.6, 5.7 | 2.1, 1.4, 1.4 |
| `benchmarks.receive_round`, 400 sites, with those checks and the deltas' kernel, ms | 5.1, 6.2, 3.5 | 3.0, 4.6, 2.9 |
| ... 4,000 sites | 21.4, 22.4, 17.6 | 16.4, 19.4, 13.2 |
| `benchmarks.large_validator --sites 4000 --workers 0`, readings, without and with the extra, ms of wall time | 300, 301, 222 | 39, 42, 81 |

The extra costs a validator 5 MB of memory, and 10 ms at its start.

## What is left

A profile with all changes had 50 ms, at the same load. No part is above a fifth, and a batch still takes about 100 us against a floor of 33.

| Part | Share |
| --- | --- |
| Signatures, with their cache | 22% |
| Execution | 18% |
| Receiving about 110 frames: system calls, TLS, limits | 16% |
| Steps | 16% |
| Batches: deltas, parsing, MACs, the pool | 13% |
| Sending about 105 frames, mostly in TLS and the kernel | 10% |
| The log, and updates | 5% |

## Wrong guesses, and what was not built

- **The previous block's work was thought to precede the requests.** It does not: the step that completes a notarization sends them before it syncs its finalize vote. The 15 ms until a validator's own
  batch in [where-the-time-goes.md](where-the-time-goes.md) come after the requests. From the code, they are that block's finalization, and the other relays' batches with their signatures. Nothing was reordered.
- **The deltas' kernel nearly let a validator stall a client.** Any connection that accepted compression also accepted deltas, and an agent would have compiled the kernel at the first such frame. Only peers accept them now.
- **The one table changes the timing model's random draws.** Six seeds of 13 validators with 2% loss gave 60 to 70 s for 200 rounds, against 62 to 68 before.
- **A finalize vote could share a write with the next batch**, and save 60 of a round's 215 frames. Not built: the commit would move onto the critical path, which only idle machines can weigh.
- **The per-frame code was not fused.** TLS, system calls and cold caches are most of its time. I estimate that it would save 1 ms of a round.
