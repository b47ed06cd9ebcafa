"""Edits the market's immutable records."""

from msgspec.structs import replace


def replace_nested(record, path, value):
    """Return `record` with `value` at `path`, which has field names separated by dots."""
    name, _, rest = path.partition(".")
    return replace(record, **{name: replace_nested(getattr(record, name), rest, value) if rest else value})
