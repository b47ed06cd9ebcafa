# Two tests failed on a busy machine

**Found by** models that ran the tests under a load of 80 on 32 cores.

**`test_distant_validators_are_a_quorum`** gives each round trip 1.4 s to spare, on the real clock. Pauses of the test's process of 2.1 s reproduce its failure. It now runs on `IdleTimeLoop`, whose clock advances only while nothing is ready. With the same delays and timeouts, it passes despite those pauses, and still fails if a round trip exceeds the timeout.

**`test_sites_bid_again_after_all_relay_processes_were_killed`** starts twelve interpreters of 0.7 s each, and has 30 s. It ran among the unit tests, with 22 jobs at the lowest priority. It now has the mark `district`, like the other tests that start so many processes. Its limits are unchanged. The failure was not reproduced.
