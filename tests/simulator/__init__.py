"""A seeded deterministic simulator around the real validator Node. Run it with `python -m tests.simulator`."""
