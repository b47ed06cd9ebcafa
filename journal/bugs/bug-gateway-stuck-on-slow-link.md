# A gateway on a slow link never closed a gap

**Found by** the core tester, a model.

**How it showed.** At a round trip of 300 ms, it stayed at its old height after a cut.

**Cause.** The timeout of 1 s included the handshake, which each attempt abandoned.

**Fix.** Gap reads have the reader's usual 5 s. The short timeout had only served to leave a hanging validator, which [asking several](bug-gateway-pinned-to-old-height.md) now does.

**Cost.** None. A round trip of over a second would still time out.

**Test.** `tests/client/test_observer.py`: `test_gap_is_read_over_a_link_whose_handshake_is_slow`.
