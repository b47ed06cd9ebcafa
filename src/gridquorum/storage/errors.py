"""The errors of the storage package."""


class StorageError(Exception):
    """The data directory cannot be used. The message names the file and the cause."""


class DamageError(Exception):
    """Stored bytes are missing or fail their checksum. The store turns this into a gap or a rejoin."""
