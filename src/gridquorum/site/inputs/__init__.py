"""Reads and checks a site's device file and profile files."""
