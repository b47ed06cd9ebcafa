"""The errors that cross package boundaries."""


class InputError(Exception):
    """A user's file or argument is invalid. The message names the file, the line or site, and the cause."""


class ServiceError(Exception):
    """The machine keeps a service from running. The message names the cause and the cure."""


class DecodeError(Exception):
    """Bytes from the network or the disk are not a valid encoding of the expected type."""


class VerificationError(Exception):
    """A signature, certificate or inclusion proof does not prove what it claims."""


class SafetyError(Exception):
    """A protocol invariant is broken. The process must stop rather than sign or serve anything more."""
