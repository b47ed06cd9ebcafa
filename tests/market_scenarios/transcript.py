"""A scenario's transcript, and its comparison with the committed one.

Sites plan in floating point, so their bids differ slightly between processors. A transcript therefore has no
heights, round counts or seconds, and its `name=1.23` fields are compared with a tolerance.
"""

import difflib
import itertools
import re

RELATIVE_TOLERANCE = 0.02
# In units of a field's last digit: 1 kW, 0.01 per kWh, or 0.10 of the currency.
ABSOLUTE_TOLERANCE = 10
FIELD_PATTERN = re.compile(r" +([\w.]+)=(-?\d+\.(\d+))\b")


def format_fields(values, digit_count):
    """Omit the values that round to 0. The comparison treats a missing field as 0."""
    fields = [
        f" {name}={value:.{digit_count}f}" for name, value in values.items() if round(value, digit_count)
    ]
    return "".join(fields)


def format_vector(values, digit_count, prefix=""):
    statistics = {"first": values[0], "min": values.min(), "mean": values.mean(), "max": values.max()}
    return format_fields({prefix + name: value for name, value in statistics.items()}, digit_count)


def is_line_equivalent(first, second):
    """Whether the lines have equal text, and fields within the tolerance."""
    if FIELD_PATTERN.sub("", first).split() != FIELD_PATTERN.sub("", second).split():
        return False
    fields = [FIELD_PATTERN.findall(line) for line in (first, second)]
    values = [{name: float(value) for name, value, _ in items} for items in fields]
    for name, value, decimals in itertools.chain(*fields):
        tolerance = max(RELATIVE_TOLERANCE * abs(float(value)), ABSOLUTE_TOLERANCE * 10 ** -len(decimals))
        if abs(values[0].get(name, 0) - values[1].get(name, 0)) > tolerance:
            return False
    return True


def merge_lines(expected_lines, actual_lines):
    """Return `actual_lines`, each replaced by its expected line if that is equivalent."""
    texts = [[FIELD_PATTERN.sub("", line) for line in lines] for lines in (expected_lines, actual_lines)]
    merged_lines = list(actual_lines)
    for match in difflib.SequenceMatcher(None, *texts, autojunk=False).get_matching_blocks():
        for offset in range(match.size):
            if is_line_equivalent(expected_lines[match.a + offset], actual_lines[match.b + offset]):
                merged_lines[match.b + offset] = expected_lines[match.a + offset]
    return merged_lines


def check_transcript(path, actual_lines, is_rewriting=False):
    """Rewriting changes only the lines that differ, so that two branches' changes usually merge."""
    expected_lines = path.read_text().splitlines() if path.exists() else []
    merged_lines = merge_lines(expected_lines, actual_lines)
    if merged_lines == expected_lines:
        return
    if is_rewriting:
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text("".join(f"{line}\n" for line in merged_lines))
        return
    difference = "\n".join(
        difflib.unified_diff(expected_lines, merged_lines, str(path), "actual", lineterm="")
    )
    raise AssertionError(f"if this change is intended, run again with GRIDQUORUM_REWRITE=1\n{difference}")
