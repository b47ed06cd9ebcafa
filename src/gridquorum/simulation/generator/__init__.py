"""Generates a Birchmoor scenario of any size and season."""

from gridquorum.simulation.generator.files import generate_scenario

__all__ = ["generate_scenario"]
