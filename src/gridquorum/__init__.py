"""District energy scheduling by exchange ADMM on a Byzantine-fault-tolerant ledger."""
