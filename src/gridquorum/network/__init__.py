"""Authenticated connections, framing and limits."""
