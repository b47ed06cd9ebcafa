"""Writes docs/constants.md from `constants.template`, with the values of the code.

    python -m tests.docs.constants

A placeholder is `{MODULE.NAME}` or `{MODULE.NAME:FORMAT}`, with a module below `gridquorum`.
"""

import importlib
import re
from pathlib import Path

from gridquorum.protocol.units import HOUR_MS, INTERVAL_MS, MINUTE_MS
from tests.docs.pages import ROOT

PAGE_PATH = ROOT / "docs" / "constants.md"
PLACEHOLDER = re.compile(r"\{([\w.]+)\.(\w+):?(\w*)\}")


def format_number(value):
    return f"{value:,.10g}"


def format_duration(duration_ms):
    """Use the largest unit of which it is a whole multiple."""
    units = ((HOUR_MS, "h"), (MINUTE_MS, "min"), (1000, "s"))
    unit_ms, symbol = next((unit for unit in units if duration_ms % unit[0] == 0), (1, "ms"))
    return f"{format_number(duration_ms / unit_ms)} {symbol}"


FORMATTERS = {
    "": format_number,
    "ms": format_duration,
    "intervals": lambda count: format_duration(count * INTERVAL_MS),
    "allowance": lambda item: f"{item.burst_count} at once, then one per {format_duration(item.period_ms)}",
    "percent": lambda fraction: f"{format_number(100 * fraction)}%",
    "percent_divisor": lambda divisor: f"{format_number(100 / divisor)}%",
    "power": lambda power_w: f"{format_number(power_w / 1000)} kW",
    "size": lambda byte_count: f"{format_number(byte_count / 2**20)} MiB",
    "length": len,
}


def format_placeholder(match):
    module_name, name, format_name = match.groups()
    value = getattr(importlib.import_module(f"gridquorum.{module_name}"), name)
    return f"[{FORMATTERS[format_name](value)}](../src/gridquorum/{module_name.replace('.', '/')}.py)"


def generate_page():
    return PLACEHOLDER.sub(format_placeholder, Path(__file__).with_suffix(".template").read_text())


if __name__ == "__main__":
    PAGE_PATH.write_text(generate_page())
