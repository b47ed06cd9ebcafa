"""An auditor's copy of the ledger, which does not vote, and answers the members' reads of history."""
