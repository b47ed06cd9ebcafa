# 40,000 sites on 31 validators, with rules version 4

## Question for separate machines
Does a district of 40,000 sites end a run cleanly: schedules within the dual bound, a roll with ten validators failed, and identical replicas?
How far are its re-solves from the targets of 15 s, and 40 s with ten faulty?

One machine cannot answer that. 31 validators need about 4.4 GB each and 440,000 connections, and their CPU time for one full round alone is over a second on 32 cores.
The smallest cluster is a machine for each validator, with the 8 cores that the target names, and 128 cores for the sites.

## Run 1, at 97699936
To save cores, the validators had 4 each. That was a wrong guess: six of them fell far behind, and their sites' bids came late.
- The first start timed out with idle processors. In the second, which took 164 s, the sites that were not ready lacked the same two standbys, which they redialed only after up to 180 s.
- **The cold solve had not ended after 175 rounds and 266 s**, when I stopped the run. Up to 4,400 bids a round were late, and the imbalance oscillated between 0.1 and 4 MW. From round 89 on, every round was full and took 2 s.
- Each validator wrote 250 MB every three rounds, and 6 GB in all.

The next run asks whether 8 cores, relay processes and the fix of stalled searches (72c46bcc) end that.

## Run 2, at 7a348360
These machines lacked AVX-512, so libsodium checked all signatures. The start took 98 s, only one validator lagged, and an active round took 0.35 s. **The cold solve had not ended after 117 rounds**, when I stopped the run.
- About one relay's share of the bids was late in nearly every round. The collection window follows the time that bids take, but a slower machine falls behind in the block's execution, for which the window had 20 ms at any size. The slack now grows with the district. A site that answers just in time can add that to each round: 0.5 s at 40,000 sites.
- In one process, the cold solve of `4000:winter:47` takes 62 to 64 rounds without late bids, whether or not all are full. With 5% of them a round late it took 63 in one run, and over 130 if only its first round is full, as at 40,000 sites.

The main cause was a false failure of the certificate's test 5, which 94f7254d fixes. The third run asks whether the city now reaches its re-solves and its faults.
