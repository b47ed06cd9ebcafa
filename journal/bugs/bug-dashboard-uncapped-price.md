# The page showed prices that nobody pays

**Found by** a tester of the dashboard, a model, in Chromium.

**How it showed.** In a shortage it showed 20 for the present and the future, and the billed 6 for the past.

**Cause.** Schedules have shadow prices. A cap depends on the week's scarcity, the tariff and the binding interval, which readers do not have.

**Fix.** The block that trades a schedule publishes its capped prices, from the positions that the bills use. The schedule's own document cannot have them, since the next block fixes the caps. Clipping to the parameter would be wrong once the cap has fallen, so it serves only until that block.

**Cost.** One byte in each header; in scarcity, about 30 bytes for each capped price and feeder in one header per solve. One more read per schedule. The unsettled intervals of schedules from earlier releases still show shadow prices.

**Test.** `tests/gateway/test_dashboard_figures.py`: `test_price_of_a_begun_interval_is_the_one_that_is_billed`.
