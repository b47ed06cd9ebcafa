# Compiled kernels

## Problem
A round was some 100 numpy passes over all sites, under the interpreter lock. `exchange-execution.md` had found their floor, and that one compiled loop would be five
times faster. It had left Numba out for three reasons: 124 MB and 1.2 s in every validator, an agent that shares the convexity check, and a cache that
a sandboxed service cannot write. `block-execution.md` has the gains; this page is about what they cost.

## How to run Numba

| Option | Start with a cache | Resident memory | Verdict |
| --- | --- | --- | --- |
| `@njit(cache=True)` | 1.45 s of CPU | +130 MB, 50 of them private | Measured with one trivial loop. The import takes 0.4 s, and the first call another second, in which Numba registers all its implementations and imports scipy. The tests start hundreds of validators, and a restart has 5 s. |
| `numba.pycc` | | | Not built. It is pending deprecation, and needs a C compiler on the user's machine or a wheel per platform. |
| One elementwise source for numpy and Numba, with numpy until the compiler is done | | | Not built. The loops around the formulas would exist twice, and so would their speed. |
| **Numba in a child process, and llvmlite alone to load the result** | 0.08 s | +52 MB, 7 of them private | Chosen. |

A kernel is lowered to a C function without reference counts or exceptions, so its object file needs nothing of Numba's. All of a validator's take 100 kB. The price is
about 500 lines of our own, and Numba's extension API, which is why its minor version is pinned. In return:

- **Indexing is checked once per call.** Each array's annotation names its axes, and an array of indexes the axis that it points into. This caught an empty block of readings
 , which would otherwise have been a read past an array. A call costs 10 to 25 us.
- **Any thread count gives the same result**, since ranges write disjoint rows, and each adds to its own copy of an integer sum.
- **The cache key covers what Numba's does not:** constants and functions of other modules. With `cache=True`, a changed constant in `units.py` would have left validators
  running different rules. The child computes the key again, so a source that changes meanwhile cannot poison the cache.
- **The convexity check is written once.** The gradient is one expression, which the agent evaluates on arrays and the kernel on single values. The exact check stays in
  numpy for both, behind a compiled lower bound that nearly every bid passes.

## Compiling
All of a validator's kernels take 13 s of CPU, which was 6.2 to 6.5 s on four processes. That would break the limit on a restart, so `validator init`, `validator upgrade` and
`make install` compile ahead. A start still compiles after a wiped disk with a read-only installation, or on another processor model. Processes that start together wait on
one file lock, and a file that a power loss has torn fails its digest. The unwritable installation was tried by blocking its cache directory, not under systemd.

The pinned ledger replayed to the same roots under Python 3.11 and 3.13 with three numpy versions, on 1, 2 and 5 threads, and compiled for AVX-512, AVX2 and plain x86-64.
A 400-site round's kernels took 1.1, 2.4 and 3.0 ms with these, on a busy machine: below AVX-512 a 64-bit minimum or arithmetic shift takes several instructions.

## What failed, and wrong guesses

| Guess | Result |
| --- | --- |
| One fused pass, as in the prototype | Not needed. A pass over 400 sites takes 0.01 to 0.2 ms, so the price responses are one kernel that runs three times a round (0.09 ms in all), and the rules stay readable. |
| The weights' quotient by a division | 0.47 ms against 0.16 for seven steps of long division, which vectorize. With AVX2 the long division takes 0.8 ms, so it may lose there. |
| Numba would mix integer types as numpy does | `int64` with `uint64` becomes a float, silently. The compiler refuses that in an integer kernel. |
| The rule for readings is too branchy for a kernel | It reads as before, and agreed with the old one on 170,000 random readings. A single reading takes 200 us through it, so the relay's question has a shortcut. |
| The pool's threads are free for a round | Signature checks share them, in ranges of up to a second. A caller now runs the ranges that no thread has started. |
| Without the lock, the event loop no longer delays an execution | Every kernel call and every numpy call above 500 values must take the lock back. Beside a thread that never waits, an active round of 3,750 sites took 73 ms instead of 23, and 103 ms on four threads. A switch interval of 50 us instead of 200 gave 60 to 67. Only fewer calls would help. |
