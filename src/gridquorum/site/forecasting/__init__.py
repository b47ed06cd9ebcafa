"""Derives the forecast columns that a live site's user does not send."""
