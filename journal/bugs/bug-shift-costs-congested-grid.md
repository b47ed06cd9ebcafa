# The grid connection paid for a shift at a congested price

**Found by** the developer of [the default rescheduling cost](bug-drift-not-repaid.md), a model.

**How it showed.** The connection was full at a price of 0.80, against a tariff of 0.20. After the sites had drawn too little, it bought 12.5 kW back at that price in eight intervals, and nobody drew more. The same held for export.

**Cause.** A full connection must leave room for the shift. If it had sold its row at the tariff, no rent covered that trade, and negative rent is not refunded.

**Fix.** An interval in which the connection [is at its limit](bug-rescheduling-cost-counts-as-congestion.md) and earns rent gets no further shift in the congested direction. The drift is carried to other intervals.

**Rejected.** Refunding negative rent would let a false tariff draw on the members.

**Cost.** Under lasting congestion that drift is carried, and then written off. A shift that was planned before the congestion stays.

**Test.** `test_grid_connection_buys_back_no_shift_at_a_congested_price`.
