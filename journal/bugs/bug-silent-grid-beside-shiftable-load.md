# A silent grid agent beside a shiftable load fails every roll

**Found by:** the silent-supplier tester, a model.

**Symptom:** A district had a fixed load and a depot that charged early in its window. After the grid's agent fell
silent, each roll failed as `infeasible`, with a surplus of 10 to 45 kW in its last intervals.

**Cause:** The grid's fallback repeats today's draw, of which the depot took 400 kW. A window that the horizon cuts gets
exactly its pro rata energy, here 350 kW. No other site can take the difference.

**Fix:** The physical grid is flexible without its agent, so no fixed row can stand for it. The agent marks its tariff as
an offer, and validators compute a silent connection's local step from it (`solve/grid_offer.py`), with its peak charge
and margins. In seven generated districts, an hour of silence then changed the mean price by less than 1%.

**Rejected or failed:** Letting a cut window take more than its share would change every such load's plans. Awaiting the
agent only if prices changed left out a slow one, since the offer keeps the prices.

**Cost:** A field in the tariff. The first solve of a silence always waits 10 s. The offer has no rescheduling cost, so
the grid takes the shifts while its agent is down.

**Second fix:** With several `grid` devices, or own devices that reverse the grid's flow, the tariff only bounds the marginal
cost, and the connection was still held. Its offer now has the last plan's prices, within those bounds. An offer that a
solve has made outdated is renewed once the agent has its row.

**Left open by that fix:** Such an offer cannot know where the marginal cost changes, without showing more of the site: new demand got
0.10 instead of 0.30. An agent that stops between withdrawing its offer and renewing it is held. The tester of the running
district, a model, saw this once under a positive shift: no roll failed, but the price was 0.00 to 0.01 for 8 intervals against
tariffs of 0.15 to 0.25, and three intervals were billed at 0.011. No test shows those prices.

**Closed:** The tariff has one step for each grid, as runs of equal values so that it fits an entry. The step between import and export lies at the flow of the site's own devices, which the tariff already declared
wherever it is reversed. An offer stands until the next replaces it: an agent that stops in a solve leaves its devices near its first bid, on which that offer is based.

**Outages and the contract:** An agent still made no offer while a grid was out of service, or while its own devices needed more than the contract. A limit is now signed, and an outage is a record of its own with an end.
Writing the outage into the tariff's limits would have been simpler, but those repeat daily: the next roll would have lacked the grid in its last interval. The cases that switched the offer off now take a grid out of service.

**Test:** `tests/market/test_silent_suppliers.py`, `test_silent_grid_connection_beside_a_shiftable_load_fails_no_roll` and the two
tests after it, and `tests/market/test_grid_offer.py`. Its `test_offer_stands_if_the_agent_stops_in_a_solve_that_has_started_its_generator` replaces the case `held`, which switched the offer off to stand for a withdrawn one.

**A program of its own:** Those fixes were in the stock agent. A tariff with the default `is_offer = False` left the connection held, and 50 kW more load then set a price of 20 instead of 0.20.
The flag withheld nothing: the utility supplies that load anyway, at the prices that the tariff declares. Since a tariff can state outages and own devices, every signed one is now an offer.
The cost: a tariff that an agent before 0.4.0 signed during an outage offers the missing grid, if that agent has not run since.
The cases `no offer` of `test_held_grid_connection_does_not_turn_a_residual_into_a_scarcity_price` in `tests/market/test_imposed_limits.py` show it.

**Still open:** A connection that has signed no tariff at all is held, and that test's case `no tariff` is expected to fail. The ledger then knows neither its price nor its contract.
An offer at the last plan's prices was rejected, by reasoning only: beside an engine at 0.10, it would make the holder sell at 0.10 what it buys at 0.20, and pass any contract below its bounds.
Its rolls are published since [a grid's fallback is cut too](bug-untraded-rows-stop-plans.md), and since [that cut has no reserve](bug-fallback-cut-overshoots.md).
