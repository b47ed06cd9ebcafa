"""Offline replay of a ledger."""
