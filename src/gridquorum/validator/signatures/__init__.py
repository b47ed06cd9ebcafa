"""Checks the signatures of entries once each, and ahead of their use if there are workers."""
