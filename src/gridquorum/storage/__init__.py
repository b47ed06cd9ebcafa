"""The write-ahead log, the block archive and snapshots."""
