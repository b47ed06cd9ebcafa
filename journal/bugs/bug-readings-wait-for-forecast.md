# An agent forwarded no reading before its first forecast

**Found by** the project's own records.

**How it showed.** The agent confirmed readings and kept them queued. The site's bills were estimated, and after two hours its meter would count as silent.

**Cause.** The queue used the bidding agent's client, which exists only once the site can plan.

**Fix.** An agent that starts without a forecast forwards through a client of its own.

**Cost.** One more connection until that agent's next start.

**Test.** `test_readings_are_forwarded_before_the_first_forecast` in `tests/deployment/test_live_site.py`.
