# Legends covered digits on a phone

**Found by** a tester of the dashboard, a model, in Chromium.

**How it showed.** At 320 and 360 px, one legend overlapped the next.

**Cause.** The legends had two columns at any width.

**Fix.** A narrow chart has one.

**Cost.** The chart is lower on the page.

**Test.** `tests/gateway/test_dashboard_figures.py`: `test_tile_and_chart_have_the_price_that_the_site_pays_and_its_cause`.
