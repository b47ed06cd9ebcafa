"""What every service shares to keep time and to report its problems."""
