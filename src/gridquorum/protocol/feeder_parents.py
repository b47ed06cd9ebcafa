"""The parents that make a district's feeders a tree. The genesis stores them as named parameters."""

from collections.abc import Collection, Mapping
from itertools import islice
from typing import Final

from gridquorum.protocol.errors import DecodeError
from gridquorum.protocol.genesis import Genesis
from gridquorum.protocol.stored_parameters import ParameterValues

# The number of feeders between a site and the district.
MAX_FEEDER_DEPTH: Final = 4


def find_parent_error(parents: Mapping[str, str | None]) -> str | None:
    """`parents` is by the name of every feeder. Return None if they form a tree."""
    for name, parent in parents.items():
        if parent is not None and parent not in parents:
            return f"feeder {name!r}: its `parent` {parent!r} is not among the listed feeders"
    for name in parents:
        # A dict keeps the search linear in a long chain.
        path, parent = {name: None}, parents[name]
        while parent is not None:
            if parent in path:
                cycle = [*path, parent][list(path).index(parent) :]
                return f"feeder {parent!r}: its parents form a cycle: {_join(cycle)}"
            path[parent], parent = None, parents[parent]
        if len(path) > MAX_FEEDER_DEPTH:
            return f"feeder {name!r} is on level {len(path)} of at most {MAX_FEEDER_DEPTH}: {_join(path)}"
    return None


def store_parents(parents: Mapping[str, str | None]) -> ParameterValues:
    return {_get_name(name): parent for name, parent in parents.items() if parent is not None}


def load_parents(genesis: Genesis) -> list[int | None]:
    """Return each founding feeder's parent. Raises DecodeError if they form no tree."""
    values = genesis.stored_parameters[-1]
    values = values if isinstance(values, dict) else {}
    indexes = {card.feeder: index for index, card in enumerate(genesis.feeders)}
    parents = {name: str(values[key]) if (key := _get_name(name)) in values else None for name in indexes}
    if error := find_parent_error(parents):
        raise DecodeError(error)
    return [None if (name := parents[card.feeder]) is None else indexes[name] for card in genesis.feeders]


def _get_name(feeder_name: str) -> str:
    return f"feeders.{feeder_name}.parent"


def _join(names: Collection[str]) -> str:
    return " below ".join(map(repr, islice(names, MAX_FEEDER_DEPTH + 1))) + " ..." * (
        len(names) > MAX_FEEDER_DEPTH + 1
    )
