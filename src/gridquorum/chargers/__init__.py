"""An OCPP 1.6J central system, which knows of transactions and power limits, but not of plans."""
