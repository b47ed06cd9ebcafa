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
