"""A real district on the wall clock, founded from a scenario, with simulated buildings and meters."""
