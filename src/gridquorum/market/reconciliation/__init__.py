"""Compares each check meter with the meters behind it, and selects the suspects for a gap."""
