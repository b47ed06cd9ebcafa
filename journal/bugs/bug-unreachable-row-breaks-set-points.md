# Tracking an unreachable row gave set-points that broke a site's constraints

**Found by:** the tester of the last fixes, a model, with random sites in one process. It was not repeated on real agents.

**Symptom:** A site under local control was to repeat a supply of heat far beyond its sources. In 85 of 1,616 random sites, its plan violated a constraint: one drew 297 kW
above its connection, and one had a store's set-point of 3.6e13 kW. One solve raised an `ArithmeticError`. The plan nearest to a row after an outage did the same in 4 of 5,694 sites.

**Cause:** Tracking uses a step of 0.1 W, so a reference 1 MW away has a gradient of 1e7 per kWh. No method converged, and PIQP's last point was used unchecked.
[Fixed set-points of the loads](bug-heat-supplier-sheds-own-heat.md) changed which sites failed, but not how many.

**Fix:** The solver reports such a point, and tracking repeats with steps of 10 W, 1 kW and 100 kW. No plan of 5,900 random sites then violated a constraint.

**Cost:** Only after a failure: up to three more solves, and a plan that trades a little tracking for its costs. The last step was needed in 8 of those sites, and its result is not checked.

**Test:** `tests/site/test_unreachable_rows.py`.
