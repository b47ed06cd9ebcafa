# Where a re-solve's time goes

## Questions for separate machines

On one machine, 31 validators and 400 sites share 32 cores, so waiting for a core hides waiting for each other.

1. With a machine for each validator, is a round of 400 sites bound by computing, by its slowest machine, or by waiting? The same at a round trip of 20 ms and 20 Mbit/s.
2. What breaks first at 40,000 sites under the rules of version 4, which have never run at that size? One machine has neither the memory nor the descriptors for it.
