# With one running agent, a quorum resumed after 13 to 23 s

**Found by** the tester of the ledger's core, a model, on real processes.

**Cause.** An agent dials `f + 1` validators, of which only one may be up. The others began their 8 s only when the agent's poll reached them. A validator that had kept running asked no witness at all.

**Fix.** A status says that a witness has answered in the last 2 s, and a peer that has the sender's proofs starts its 8 s from that. A serving validator asks its connected clients every 2 s while a peer waits and at most `f` validators are past the wait.

**A later find.** A simulator test failed after its random draws had changed: a client that connected just after such a request waited for the next, so the quorum resumed after 11 s. A client is now also asked at its first message.

**Options.** Having each witness dial all validators would keep every answer direct, but triples the handshakes after each outage of a large district.

**Cost.** A dishonest validator can start the 8 s, as any member could already with its site's key. From 1,000 sites on, an agent redials less often, so a lone one may still answer late.

**Test.** `test_witness_that_reaches_one_validator_resumes_the_quorum` in `tests/simulator/test_witnesses.py`. `tests/client/test_witness_redial.py` has the expected failure for a large district.

**A wrong guess.** As a field of its own, the flag failed `test_200_rounds_under_mixed_faults_at_20_mbit_per_s_end_within_60_s`, which I took for a cost of the new proofs. The only cause was the one further byte per status.
That test allows 2.4 s between two runs of one seed, and without any change seeds 0 to 4 give 1.1, 1.2, 2.2, 3.2 and 4.0 s. The flag now shares a field, so a status keeps its size, and that test its result.
