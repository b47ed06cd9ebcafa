# One start on a clock that was ahead blocked an agent's requests

**Found by** the clients tester, a model.

**How it showed.** After the clock was corrected and the agent restarted, an outage started no solve, since requests and fallbacks were replays.

**Cause.** The agent numbers its entries from the clock, and had no way to learn the ledger's number. Owners' commands had the same fault.

**Fix.** A replay's rejection names a fresh number. The agent continues from it, and signs its latest entry of that type again, as commands do.

**Cost.** One more block for the first entry after such a restart.

**Test.** `tests/site/test_agent.py`: `test_agent_signs_only_its_latest_entry_again_if_the_ledger_has_a_higher_number`; `tests/client/test_commands.py`.
