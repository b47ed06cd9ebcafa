"""The properties that every run is checked against."""


class CheckError(Exception):
    """A promise or a voting rule is broken."""
