"""Polls and controls a site's devices, and keeps its limit from its local meter."""
