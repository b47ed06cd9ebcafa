"""A seeded deterministic simulator around the real validator Node: `python -m tests.simulator`."""
