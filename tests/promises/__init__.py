"""Fault campaigns on real processes, and a checker of their histories (docs/promises.md)."""
