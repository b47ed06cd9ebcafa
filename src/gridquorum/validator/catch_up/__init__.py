"""Fetching missing blocks, batches and snapshots, and serving them to peers."""
