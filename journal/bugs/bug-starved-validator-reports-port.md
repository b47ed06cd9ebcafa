# A validator that lacks CPU time reports an unreachable port

**Found by** the tester of the release candidate, a model.

**Symptom.** On an overloaded machine, two of 31 validators reported `port_unreachable` for 17 s, although their ports were open.
One of four validators that ran for 5 ms after each pause of 1.2 s reported it in 3 of 7 runs, for 4 to 6 s. A run without pauses did not.
Each report ended by itself, but its remedy sends the operator to the firewall.

**Cause.** By reading the code: `PortProbe._probe_peer` treats a handshake of over 3 s as a wrong address if that peer has sent
a frame in the last 0.4 s. A starved peer still sends some. The result stays until the next probe, and none runs during a round.

**Fix.** `connect` now tells a port that never opens from a handshake that times out. After the latter, a peer that still sends frames is probed again with the 10 s that a site
allows. A port that opens and then stays silent is still reported, since no site could use it. See [round-trip-timeouts.md](../round-trip-timeouts.md).

**Test.** `tests/simulator/test_port_probe.py`, on a real listener whose handshake is prompt, slow or absent.
