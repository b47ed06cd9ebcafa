"""Converts a parsed TOML or JSON document to a Struct, with messages in the document's own names."""

import difflib
import re
import unicodedata
from collections.abc import Collection, Iterable
from contextlib import suppress
from typing import Any, TypeVar

import msgspec
import msgspec.inspect

from gridquorum.config.text_files import quote_cell
from gridquorum.protocol.errors import InputError

TypeT = TypeVar("TypeT", bound=msgspec.inspect.Type)
StructT = TypeVar("StructT", bound=msgspec.Struct)

MAX_SUGGESTED_NAME_LENGTH = 256
# `import` has 0.67 with `export`.
MIN_WORD_SIMILARITY = 0.7
_ERROR_PARTS = re.compile(r"(.*?)(?: - at `\$(.*)`)?", re.DOTALL)
_PATH_STEP = re.compile(r"\.(\w+)(?:\[(\d+|\.\.\.)\])?")
_UNKNOWN_KEY = re.compile(r"Object contains unknown field `(.*)`", re.DOTALL)
_ITEM_NAMES = {
    "sites": "site",
    "feeders": "feeder",
    "devices": "device",
    "events": "event",
    "sessions": "session",
    "vehicles": "vehicle",
    "expected": "expected arrival",
}
_HINT_BY_PROBLEM = {
    "datetime": "write a time such as 2027-01-11T07:30:00Z",
    "encoded time": "write a time of day such as 22:00:00",
    "`array`, got `object`": "give the table's header double brackets",
}


def convert_document(source: str, document: Any, struct_type: type[StructT]) -> StructT:
    try:
        return msgspec.convert(document, struct_type)
    except msgspec.ValidationError as error:
        description = f": {quote_cell(str(error))}"
        # An unknown key can imitate the path in the message, which then leads nowhere.
        with suppress(LookupError, TypeError, AttributeError):
            description = _describe_error(str(error), document, struct_type)
        raise InputError(f"{source}{description}") from error


def suggest_name(name: str, valid_names: Iterable[str]) -> str:
    """Return a message suffix that names the closest of `valid_names`, if one is close."""
    if len(name) > MAX_SUGGESTED_NAME_LENGTH:
        return ""
    by_folded_name = {_compose(valid_name).lower(): valid_name for valid_name in valid_names}
    folded_name = _compose(name).lower()
    matches = difflib.get_close_matches(folded_name, by_folded_name)
    if not (matches := [match for match in matches if _has_same_words(folded_name, match)]):
        return ""
    closest = by_folded_name[matches[0]]
    if closest != name and _compose(closest) == _compose(name):
        return f"; {name!a} and {closest!a} look the same but have different code points, so copy the second"
    return f"; did you mean {closest!r}?"


def _has_same_words(name: str, other_name: str) -> bool:
    """A word may be missing or misspelled, and the unit may differ. `min_kw` for `max_kw` is neither."""
    words, other_words = (re.split(r"[\W_]+", item) for item in (name, other_name))
    if len(words) > 1 and words[:-1] == other_words[:-1]:
        return True
    rest = "".join(word for word in words if word not in other_words)
    other_rest = "".join(word for word in other_words if word not in words)
    return (
        not (rest and other_rest)
        or difflib.SequenceMatcher(None, rest, other_rest).ratio() >= MIN_WORD_SIMILARITY
    )


def _compose(name: str) -> str:
    return unicodedata.normalize("NFC", name)


def _describe_error(message: str, document: Any, struct_type: type[msgspec.Struct]) -> str:
    """Replace msgspec's path, such as `$.sites[3].devices[0].max_kw`, by the names that the file uses."""
    parts = _ERROR_PARTS.fullmatch(message)
    problem, path = parts.groups("") if parts else (message, "")
    location = ""
    value: Any = document
    value_type = msgspec.inspect.type_info(struct_type)
    outer_keys: set[str] = set()
    for key, index in _PATH_STEP.findall(path):
        if key == "type":
            tags = [str(struct.tag) for struct in _list_members(value_type, msgspec.inspect.StructType)]
            return f"{location}: unknown type {value[key]!r}; expected one of {', '.join(tags)}"
        field_types = _get_field_types(value_type, value)
        outer_keys.update(field_types)
        value_type, value = field_types[key], value[key]
        if index == "...":
            name = _find_invalid_key(message, document, struct_type, value)
            value_type, value = _list_members(value_type, msgspec.inspect.DictType)[0].value_type, value[name]
            key, index = f"{key}.{quote_cell(name)[1:-1]}", ""
        if index and (sequences := _list_members(value_type, msgspec.inspect.CollectionType)):
            value_type, value = sequences[0].item_type, value[int(index)]
        if index and key in _ITEM_NAMES and isinstance(value, dict):
            location += ", " + _describe_item(_ITEM_NAMES[key], int(index), value)
        else:
            location += f", `{key}`"

    if unknown_key := _UNKNOWN_KEY.fullmatch(problem):
        key = unknown_key.group(1)
        hint = _suggest_key(key, _get_field_types(value_type, value), outer_keys)
        return f"{location}: unknown key `{quote_cell(key)[1:-1]}`{hint}"
    if isinstance(value_type, msgspec.inspect.LiteralType):
        return (
            f"{location}: unknown value {value!r}; expected one of {', '.join(map(str, value_type.values))}"
        )
    problem = problem.replace("Object missing required field", "missing key").replace(" | null", "")
    if "[A-Z]{3}" in problem:
        problem = 'expected a currency code of three capital letters, such as "EUR"'
    if not isinstance(value, dict | list):
        problem += f" (the value is {quote_cell(value) if isinstance(value, str) else value})"
    problem += next((f"; {hint}" for text, hint in _HINT_BY_PROBLEM.items() if text in problem), "")
    return f"{location}: {problem[0].lower()}{problem[1:]}"


def _find_invalid_key(
    message: str, document: Any, struct_type: type[msgspec.Struct], table: dict[str, Any]
) -> str:
    """msgspec's path omits a mapping's key, so find the item of `table` that causes `message` by itself."""
    items = dict(table)
    try:
        for name, item in items.items():
            table.clear()
            table[name] = item
            try:
                msgspec.convert(document, struct_type)
            except msgspec.ValidationError as error:
                if str(error) == message:
                    return name
    finally:
        table.clear()
        table |= items
    raise KeyError(message)


def _suggest_key(key: str, valid_keys: Collection[str], outer_keys: Collection[str]) -> str:
    if key == "devices" and "sites" in valid_keys:
        return "; below [[sites]], a device's header is [[sites.devices]]"
    hint = suggest_name(key, valid_keys) or f"; expected one of {', '.join(valid_keys)}"
    if key in outer_keys:
        hint += "; if it is meant for an outer table, move it above the [header] of this one"
    return hint


def _describe_item(item_name: str, index: int, table: dict[str, Any]) -> str:
    if isinstance(table.get("id"), str):
        return f"{item_name} {quote_cell(table['id'])}"
    return f"{item_name} {index + 1}" + (f" ({table['type']})" if "type" in table else "")


def _list_members(value_type: msgspec.inspect.Type, kind: type[TypeT]) -> list[TypeT]:
    """Return the type, or the members of a union, that are of `kind`."""
    members = value_type.types if isinstance(value_type, msgspec.inspect.UnionType) else (value_type,)
    return [member for member in members if isinstance(member, kind)]


def _get_field_types(value_type: msgspec.inspect.Type, table: Any) -> dict[str, msgspec.inspect.Type]:
    return {
        field.encode_name: field.type
        for struct in _list_members(value_type, msgspec.inspect.StructType)
        if struct.tag is None or struct.tag == table.get("type")
        for field in struct.fields
    }
