"""Reads the sections and tables of the manual."""

import re
from pathlib import Path

ROOT = Path(__file__).parents[2]


def read_section(page_name, title):
    """Return the text up to the next heading."""
    text = (ROOT / "docs" / f"{page_name}.md").read_text()
    return re.split(r"\n#+ ", text.split(f"# {title}\n")[1])[0]


def read_table(page_name, title):
    """Return the section's rows by their first cell, without the header."""
    lines = read_section(page_name, title).splitlines()
    rows = [line.strip("| ").split(" | ") for line in lines if line.startswith("|")]
    return {name.strip("`"): cells for name, *cells in rows[2:]}
