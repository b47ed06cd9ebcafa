# A PyNaCl built on another libsodium could split the validators

**Found by** the project's own records; see [library-assumptions.md](../library-assumptions.md). It was never seen.

**Cause.** Versions of libsodium differ on crafted signatures and keys. PyNaCl's version was pinned, but it can be built against the system's library. Only the project's tests checked the edge cases, and an operator does not run those.

**Fix.** A validator checks ten crafted signatures and two keys when it starts, and refuses to run on any other verdict (`protocol/signature_library.py`). That takes about a millisecond.

**Test.** `tests/validator/test_signature_library.py`, which replaces the library's functions. No other build of libsodium was tried.
