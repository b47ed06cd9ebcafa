"""The integer arithmetic of one round. It knows nothing of solves, credit or the ledger."""
