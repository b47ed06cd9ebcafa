"""The end-to-end run of a city: rolls and drift solves, f validators failed in a roll, and a verdict."""
