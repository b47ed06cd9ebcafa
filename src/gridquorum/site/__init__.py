"""A site's agent, devices and local solver."""
