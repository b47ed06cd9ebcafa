# A slightly higher forecast caps solar plant and loads

**Found by** the tester of the live agent, a model.

**How it showed.** Forecasts rose by 3 and 10 kW. A curtailable load's limit fell from 1,000 to 100 kW, and a roof's from 500 to 100 kW.

**Cause.** A plan counted as curtailed if it was below the latest forecast, not the one that it was made from. A falling forecast likewise lifted a real curtailment, and a rising one gave a false warning of shedding.

**Fix.** The timeline records the curtailed intervals when a plan is adopted, and the site's record keeps them.

**Test.** `test_later_forecast_neither_begins_nor_ends_a_curtailment`.

**Cost.** One list for each device in the record. An older record is compared with the latest forecast once.
