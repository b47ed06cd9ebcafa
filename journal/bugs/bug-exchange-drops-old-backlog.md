# A meter exchange dropped the old meter's queued readings

**Found by** the operator tester, a model.

**How it showed.** A meter's link was down for an hour, and the meter was then exchanged. Its queue, which the
agent had confirmed, arrived after the service record and was rejected and deleted. The site paid for 600 kWh
and had drawn 400.

**Cause.** A service record forgot the old key and its base at once, and validators closed that key's
connections. `statement` also assumed that a meter's readings never follow those of its successor.

**Fix.** The ledger keeps the old meter's row as a retired meter until the interval one day later is settled.
Its key may connect, and its readings are judged against that row if they are not after the record's time. They
raise no flag and cannot affect the new meter. A record whose time is not after the old meter's last reading,
or one for a suspended meter, still revokes the key at once. `statement` keeps one base for each key.

If the successor's readings were billed first, the feeder's gap has been charged already. The correction then
refunds the site's `silent_premium` for the same energy, and returns the gap's premium.

**Not chosen.** Waiting a day for every exchanged meter would have left its feeder's gap in doubt after each
exchange of a dead meter.

**Cost.** For a day, a stolen key can sign plausible readings for the time between its last reading and the
record's time. `statement` reads every block of the day after a service record. The state has two new fields.

**Tests.** `test_backlog_of_an_exchanged_meter_is_billed` and the two `test_retired_key_*` tests in
`tests/market/test_late_readings.py`, and `test_statement_follows_the_backlog_of_an_exchanged_meter` in
`tests/audit/test_serviced_meter.py`.
