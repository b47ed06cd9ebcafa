"""Fault campaigns on real processes, and a checker of their histories (see README.md)."""
