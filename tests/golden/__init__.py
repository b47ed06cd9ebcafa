"""Pinned encodings and state roots. After an intended change, run `python -m tests.golden.regenerate`."""
