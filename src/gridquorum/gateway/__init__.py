"""A member's HTTP read API, metrics and dashboard, served by a verifying light client."""
