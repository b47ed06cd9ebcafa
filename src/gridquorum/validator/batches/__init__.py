"""From clients' entries to batches that a quorum holds."""
