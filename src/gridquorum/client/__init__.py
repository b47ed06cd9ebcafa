"""The light client: submits entries, follows the ledger and verifies what it reads."""
