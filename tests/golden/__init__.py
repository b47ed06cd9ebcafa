"""Pins the rules, so that none changes unnoticed. See README.md."""
