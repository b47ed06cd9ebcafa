# An adder per MWh was accepted

**Found** as a known issue of 0.4.0.

**How it showed.** With `adder_per_kwh = 30`, `site init` succeeded, although that adds 30 to the price of each kWh.

**Cause.** Nothing checked the supplier's terms.

**Fix.** A config is refused if `factor * adder_per_kwh` is beyond 2 units of account, of which a typical kWh costs at most 0.6. A fixed bound would refuse true adders in a currency with small units.

**Cost.** An agent with such a config no longer starts. An adder of up to 2 units per MWh still passes for one per kWh.

**Test.** `test_adder_per_mwh_is_refused` in `tests/deployment/test_derived_forecasts.py`.
