"""Scenarios, simulated buildings and meters, the launcher, faults and adversaries."""
