"""The integer arithmetic of one round. It knows nothing of phases, credit or the ledger."""
