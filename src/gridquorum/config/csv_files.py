"""Writes the CSV tables that users open in spreadsheets."""

import csv
import re
from collections.abc import Iterable, Sequence
from typing import TextIO

# Where a spreadsheet that splits at semicolons would begin a cell with a formula.
_INNER_FORMULA = re.compile(r'(?<=;)(?=[\s"]*[=+\-@])')


def write_csv(file: TextIO, rows: Iterable[Sequence[object]]) -> None:
    """Quote a row in which a member's text has a semicolon, at which some spreadsheets split."""
    plain_writer = csv.writer(file, lineterminator="\n")
    quoting_writer = csv.writer(file, lineterminator="\n", quoting=csv.QUOTE_ALL)
    for row in rows:
        if ";" in "".join(map(str, row)):
            # Such a spreadsheet honours only the quotes with which a line begins.
            quoting_writer.writerow([row[0], *(_INNER_FORMULA.sub("'", str(cell)) for cell in row[1:])])
        else:
            plain_writer.writerow(row)
