# Diagnosis

## Problem
In 0.1.0 `validator status` looked only at connections, height and clock offset. It exited 0 after six minutes
without a block, after seven failed solves, with a port that no site could reach, and with its key in two processes.
The alerts had rules of their own, which guessed a halt from three minutes without a new height.

## Where the diagnosis is made
| Option | Result |
| --- | --- |
| Each client derives it from verified headers | An idle ledger has no blocks, and a halted one has none either. A header cannot say that a block is due, and a site gets only the headers of solves and of its own entries. |
| Prometheus rules over raw metrics | A third copy of the thresholds, and nothing for a site's status or a log. |
| Validators report five figures, and anyone takes what `f + 1` of them claim (chosen) | One function turns the figures into problems for validators, sites, meters and the gateway. No text from a validator is ever shown. |

A site asks one random validator, and all of them only if that one contradicts what it knows. A lasting halt
therefore costs no more connections than health does.

## The port
Each pair of validators shares one connection, which the higher index opens, so nobody ever dialled the last
validator. Dialling one's own card is no test, because many routers do not pass a machine its own public address.
The lower peers dial it instead, once a minute and between solves, and it believes `f + 1` of them.

## One key in two processes
Each status names its process. After a restart the old name never returns; with two processes it does, since they
displace each other's connections. Validator 0 dials nobody, so its double is invisible that way. A validator
therefore also dials its own card: if the handshake succeeds and its own listener saw nothing, another process has its
keys. Stopping one of the two automatically was rejected, because behind a load balancer both could stop.

## A wiped validator behind moved segments
The history was fetched only from the top down, so it ended at the first segment that all peers had moved, above the
handover proofs that every answer carries. Keeping the proofs that come with a snapshot in a new file would not have
repaired a validator that was already in this state, or one whose copy is damaged later. The blocks that clients need
are now fetched first, each with its own certificate.

That made the second history request come 12 ms after the snapshot, and exposed an older flaw: the requester did not
count the snapshot against the peer's budget, so the request was dropped and cost a 2 s timeout. It also gave a
peer that answers late more turns, so a block that the next page holds anyway is no longer requested by itself.
