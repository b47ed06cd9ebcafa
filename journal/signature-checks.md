# Who checks which signature, and when

## Problem

A signature takes 55 us, and about twice that on a loaded machine. Every validator checked every reading and every published bid: at 40,000 sites
2.2 s of CPU per minute and per solve, of which the second was on the re-solve's critical path. Where 31 validators share a machine, no core is idle, and
the publishing block of 4,000 sites takes a calculated 360 ms longer.

## Threads instead of processes

A thread had lost because PyNaCl takes the GIL again after each check (`workers.md`). A kernel calls libsodium for a whole range without it, so the worker
processes, their sockets and their restarts are gone (650cb2e), and the executing thread checks too. `python -m benchmarks.large_validator --workers 3`, in ms, one run each:

| | A minute's readings | Longest stall | 40,000 published bids |
| --- | --- | --- | --- |
| Processes (c17721e) | 1,749 | 93 | 1,484 |
| Threads (7465995) | 1,274 | 37 | 894 |

## Standing bids

The shared checks of this section were removed when [execution began to check every accepted bid](bugs/bug-forged-bid-accepted.md).

| Option | Verdict |
| --- | --- |
| Another library, or batch verification | OpenSSL takes 100 us. No well-kept batch verifier was found, and validators must agree on every edge case. |
| Check after publishing | A site and its relay could then repudiate a row that is in force. |
| Everyone checks ahead, during active rounds | The earlier design. It needs idle cores, and each further full round wastes all of it. |
| **Each batch is checked by f + 1 validators, who report it** | Chosen. One of them is honest, and reports only fill the cache, so nobody waits for one. |

With 31 validators each checks 11/31 of a full round. In a run of 400 sites, a validator checked 137 to 187 bids ahead and about 50 in the publishing block, instead of 400.
At 4,000 it was 1,300 to 1,650 and 490. The last active round is always checked by everyone, since nobody knows in time that it is the last.

It is a bet, and the first rule for it was poor. It began after any full round but the first. A solve of 4,000 sites with nine full rounds then checked 6,000 signatures,
and at 40,000 sites on separate machines each full round was followed by 20,000 checks, because workers also went on to the others' shares at once. Since d8fa3b2 the checks begin with
closing. Of 23 re-solves of generated districts with 400 and 4,000 sites, 22 had at least three closing rounds, and none had a full round after closing began.

The gain in wall time has not been measured alone: the one comparison at 4,000 sites exceeded its timeout in all runs.
With f silent validators few batches get enough reports; validators with workers go on to the others' shares a block later, and those without check the rest when they publish.

The first version took any block with many entries for a full round's. Relays could then have added unthrottled checks to every round, with bids that pass by MAC.
Now only a full round counts, and its checks have a budget.

Readings are not divided. Their batches would have to wait for the reports before a vote, and they are off the critical path now.

## Readings

Readings shared their batches with bids, so a bid waited for their checks, and behind every earlier batch of readings from its relay. From 2,000 sites on they have
their own batches, and wait at the relay for the solve's end. The wait has a limit, so that consecutive solves starve no meter. After it a round takes an eighth of a minute's
readings instead of a thirty-second, so that they are saved before their clients time out.

**My first version made it worse.** A client resends an entry without a receipt to four and then eleven relays. In the trace of a 4,000-site run, the six blocks after one
solve had 9,003 readings, of which 4,802 were rejected, most likely as copies. The narrow window of the earlier design delayed readings as long, so this may also explain the 9,000 to 20,000
rejections per block that I had taken for late bids. The client's first timeout now covers the wait. The price is that a relay which withholds a reading is noticed 15 s later at 40,000 sites.
A later run of 2,000 sites and 7 validators committed 20,243 entries other than bids, and rejected none.

A relay also drops a bid for an ended solve before checking it, unless its site wants a receipt. It does not drop a bid that it has seen in another relay's
batch: a faulty relay could show its batch to the site's standbys alone, and so censor the site.
