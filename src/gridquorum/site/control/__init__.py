"""Turns schedules, measurements and overrides into set-points, for real and simulated sites alike."""
