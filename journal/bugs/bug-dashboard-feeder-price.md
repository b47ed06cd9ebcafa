# A site on a full feeder saw two unexplained prices

**Found by** a tester of the dashboard, a model, in Chromium.

**How it showed.** The tile and the chart said 0.240, and the site's table 2.501.

**Cause.** The first two had the district's price.

**Fix.** With a site's key, the tile has the site's price and the cause of any difference, and the chart has both.

**Cost.** None.

**Test.** `tests/gateway/test_dashboard_figures.py`: `test_tile_and_chart_have_the_price_that_the_site_pays_and_its_cause`.
