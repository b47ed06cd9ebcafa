# An error in a handler left the validator running

**Found by** the project's own records. No input is known that causes such an error.

**How it would show.** An `IndexError` or the like inside a connection's handler closed that connection, and the validator went on. That is right for a field that lacks a check. But a handler also commits fetched blocks, counts votes, and performs the node's effects, among them executions and syncs. An error there left a half-changed chain or dropped effects, in a validator that still voted.

**Fix.** Such an error ends the process if it arises from a vote, a certificate, a response with blocks, or any effect. The next start rebuilds the state from the disk. Other messages only add to pools and sessions, and still cost only their connection.

It is not a `SafetyError`, which would keep the validator from voting after the restart.

**Cost.** A faulty peer that knew an unchecked field in one of those messages could end validators. The fuzzers of `tests/simulator/test_hostile_input.py` fail on any such error.

**Tests.** The two tests of fatal errors in `tests/validator/test_peer_links.py`.
