"""Writes the CSV tables that users open in spreadsheets."""

import csv
from collections.abc import Iterable, Sequence
from typing import TextIO


def write_csv(file: TextIO, rows: Iterable[Sequence[object]]) -> None:
    """Quote a row whose first cell, a member's name, has a semicolon, at which some spreadsheets split."""
    plain_writer = csv.writer(file, lineterminator="\n")
    quoting_writer = csv.writer(file, lineterminator="\n", quoting=csv.QUOTE_ALL)
    for row in rows:
        (quoting_writer if ";" in str(row[0]) else plain_writer).writerow(row)
