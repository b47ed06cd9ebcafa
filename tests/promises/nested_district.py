"""A district whose feeders bind on three of four levels, with a separate pipe for heat.

ring ─ north ─ street ─ yard: cellar        pipe: the heat of cellar and boiler
  │      │       └ shop
  │      └ office
  └ south: depot, boiler
"""

from tests.scenario import builders

GRID, CELLAR, OFFICE, SHOP, DEPOT, BOILER = range(6)
# As the genesis sorts them.
NORTH, PIPE, RING, SOUTH, STREET, YARD = range(6)
LIMITS = {"max_draw_kw": 500, "max_supply_kw": 500}


def create_site(site_id, feeder, cost_per_kwh, *devices, **fields):
    load = builders.build_load(200) | {"type": "curtailable_load", "min_fraction": 0}
    load |= {"cost_per_kwh": cost_per_kwh, "quadratic_cost": 0.0005}
    terms = {"electricity": LIMITS, "heat": LIMITS, "devices": [load, *devices]}
    return {"id": site_id, "feeder": feeder, **terms, **fields}


def build_scenario(directory, events=(), first_limit_kw=520, **keys):
    """The limit of `ring` falls from `first_limit_kw` to 470 kW in the fourth interval."""
    document = builders.build_document()
    boiler = builders.GENERATOR | {"market": "heat"}
    document["sites"][1:] = [
        create_site("cellar", "yard", 2.5, builders.build_load(60, "heat"), heat_feeder="pipe"),
        create_site("office", "north", 0.7),
        create_site("shop", "street", 0.9),
        create_site("depot", "south", 0.4),
        {"id": "boiler", "feeder": "south", "heat_feeder": "pipe", "heat": LIMITS, "devices": [boiler]},
    ]
    document["feeders"] = [
        {"id": "yard", "parent": "street", "electricity": {"max_draw_kw": 120}},
        {"id": "street", "parent": "north"},
        {"id": "north", "parent": "ring", "electricity": {"max_draw_kw": 400}},
        {"id": "south", "parent": "ring", "electricity": {"max_draw_kw": 400}},
        {"id": "ring", "electricity": {"max_draw_kw": "ring_limit"}},
    ]
    header, *rows = builders.build_rows(row_count=2 * 96)
    rows = [
        [*header, "ring_limit"],
        *([*row, str(first_limit_kw) if i < 3 else "470"] for i, row in enumerate(rows)),
    ]
    return builders.build_scenario(directory, document | {"events": list(events)} | keys, rows)
