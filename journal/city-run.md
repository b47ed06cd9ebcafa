# 40,000 sites on 31 validators, with rules version 4

## Question for separate machines
Does a district of 40,000 sites end a run cleanly: schedules within the dual bound, a roll with ten validators failed, and identical replicas?
How far are its re-solves from the targets of 15 s, and 40 s with ten faulty?

One machine cannot answer that. 31 validators need about 4.4 GB each and 440,000 connections, and their CPU time for one full round alone is over a second on 32 cores.
The smallest cluster is a machine for each validator, with the 8 cores that the target names, and 128 cores for the sites.
