"""Runs a scenario: controls the workers, advances time, injects events and records the results."""
