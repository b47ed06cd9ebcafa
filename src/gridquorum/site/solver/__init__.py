"""Quadratic programs over the planning horizon, and their solvers. Nothing here knows of devices."""
