"""Builds small scenario directories."""

import datetime

import tomli_w

from gridquorum.simulation.scenario import load_scenario

START = datetime.datetime(2027, 1, 11, tzinfo=datetime.UTC)
COLUMN_NAMES = ["timestamp", "base_load", "import_price", "export_price"]

BATTERY = {"type": "storage", "market": "electricity", "capacity_kwh": 100, "max_kw": 50, "initial_kwh": 0}
GENERATOR = {"type": "generator", "market": "electricity", "max_kw": 100, "cost_per_kwh": 0.1}
NIGHT_LOAD = {
    "type": "shiftable_load",
    "market": "electricity",
    "energy_kwh": 80,
    "max_kw": 20,
    "window_start": datetime.time(22),
    "window_end": datetime.time(6),
}
FREEZER = {
    "type": "thermal_zone",
    "market": "electricity",
    "max_kw": 100,
    "gain": -2,
    "capacitance_kwh_per_k": 100,
    "conductance_kw_per_k": 2,
    "ambient_c": 10,
    "initial_c": -20,
    "min_c": -25,
    "max_c": -20,
    "violation_cost": 50,
}


def get_base_load(index):
    return 0.5 + index / 1000


def build_rows(start=START, row_count=96, step_minutes=15, timezone=datetime.UTC):
    """Return the header and the data rows. Row `index` is on line `index + 1`."""
    timestamps = (start + datetime.timedelta(minutes=step_minutes * index) for index in range(row_count))
    return [list(COLUMN_NAMES)] + [
        [timestamp.astimezone(timezone).isoformat(), f"{get_base_load(index):.4f}", "0.2000", "-0.0500"]
        for index, timestamp in enumerate(timestamps)
    ]


def format_rows(rows, delimiter=",", newline="\n"):
    return "".join(delimiter.join(row) + newline for row in rows)


def build_document(devices=(), start=START):
    """Return a grid connection and a plant with `devices`; by default, 100 kW times `base_load`."""
    grid = {
        "type": "grid",
        "max_import_kw": 1000,
        "max_export_kw": 1000,
        "import_price": "import_price",
        "export_price": "export_price",
    }
    limits = {"max_draw_kw": 500, "max_supply_kw": 500}
    return {
        "name": "test",
        "start": start,
        "timezone": "Europe/London",
        "profiles": ["profiles.csv"],
        "sites": [
            {"id": "grid", "electricity": {"max_draw_kw": 1000, "max_supply_kw": 1000}, "devices": [grid]},
            {
                "id": "plant",
                "feeder": "feeder-1",
                "electricity": dict(limits),
                "heat": dict(limits),
                "devices": list(devices) or [build_load(100, profile="base_load")],
            },
        ],
    }


def build_load(scale_kw, market="electricity", profile=1):
    return {"type": "fixed_load", "market": market, "profile": profile, "scale_kw": scale_kw}


def write_scenario(directory, document=None, profiles=None):
    """Write the files. Each argument is a structure to format, or the file's text or bytes."""
    document = build_document() if document is None else document
    profiles = build_rows() if profiles is None else profiles
    directory.mkdir(exist_ok=True)
    for name, content in (
        ("scenario.toml", tomli_w.dumps(document) if isinstance(document, dict) else document),
        ("profiles.csv", format_rows(profiles) if isinstance(profiles, list) else profiles),
    ):
        (directory / name).write_bytes(content.encode() if isinstance(content, str) else content)
    return directory


def build_scenario(directory, document=None, profiles=None):
    return load_scenario(write_scenario(directory, document, profiles))
