"""The errors that cross package boundaries."""

MAX_INPUT_ERROR_LENGTH = 4000


class InputError(Exception):
    """A user's file or argument is invalid. The message names the file, the line or site, and the cause."""

    def __init__(self, message: str) -> None:
        # A message that quotes an input goes to logs, and must not be as large as that input.
        if len(message) > MAX_INPUT_ERROR_LENGTH:
            message = (
                f"{message[: MAX_INPUT_ERROR_LENGTH // 2]} ... {message[-MAX_INPUT_ERROR_LENGTH // 4 :]}"
            )
        super().__init__(message)


class ServiceError(Exception):
    """The machine keeps a service from running. The message names the cause and the cure."""


class BlocksDiscardedError(ServiceError):
    """A recovery has discarded blocks that this client has verified, so what it derived from them is void."""

    def __init__(self, height: int) -> None:
        super().__init__(
            f"the validators have recovered from height {height - 1:,}, and discarded later blocks that this "
            "process has seen; start it again"
        )
        # Of the first discarded block.
        self.height = height


class DecodeError(Exception):
    """Bytes from the network or the disk are not a valid encoding of the expected type."""


class VerificationError(Exception):
    """A signature, certificate or inclusion proof does not prove what it claims."""


class SafetyError(Exception):
    """A protocol invariant is broken. The process must stop rather than sign or serve anything more."""
