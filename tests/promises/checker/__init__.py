"""Judges a history against the promises. It imports nothing from `gridquorum`, and uses another Ed25519."""
