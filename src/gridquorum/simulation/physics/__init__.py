"""A simulated district's buildings, feeders and meters."""
