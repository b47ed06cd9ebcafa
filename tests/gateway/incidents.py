"""A ledger of a district that counts in EUR, in which solves fail and sites lie."""

from msgspec.structs import replace

from gridquorum.protocol.cases import MeterService, Ruling, Verdict
from gridquorum.protocol.entries import sign_entry
from gridquorum.protocol.parameters import MarketParameters
from gridquorum.protocol.payloads import SolveRequest
from gridquorum.protocol.units import INTERVAL_MS
from gridquorum.simulation.in_process import InProcessDistrict
from tests.audit.ledgers import OFFICE, PLANT, seal_run
from tests.scenario.builders import GENERATOR, START, build_document, build_load, build_rows, build_scenario

OUTAGE_MINUTE, RECOVERY_MINUTE = 20, 50
ROLLBACK_MINUTE, RULING_MINUTE, SERVICE_MINUTE = 70, 100, 115
LAST_MINUTE = 130
SILENCE_MINUTE = 50


def create_outage(**timing):
    """Take out the grid and the generator."""
    sites_by_type = {"grid": ["grid"], "generator": ["plant"]}
    return [
        {"type": "device_outage", "sites": sites, "device_type": device_type, **timing}
        for device_type, sites in sites_by_type.items()
    ]


def create_attack(site_id, mode, **timing):
    return {"type": "site_attack", "sites": [site_id], "mode": mode, **timing}


def create_scenario(directory, events):
    document = build_document([build_load(100, profile="base_load"), GENERATOR])
    for site_id in ("office", "shop", "depot"):
        document["sites"].append({**document["sites"][PLANT], "id": site_id, "devices": [build_load(40)]})
    return build_scenario(
        directory, document | {"currency": "EUR", "events": events}, build_rows(START, 3 * 96)
    )


def start_run(directory, events, **options):
    inputs = []
    scenario = create_scenario(directory, events)
    return InProcessDistrict(scenario, on_block=lambda block, _: inputs.append(block), **options), inputs


def create_incident_ledger(directory):
    events = [
        *create_outage(at_minute=OUTAGE_MINUTE, duration_minutes=RECOVERY_MINUTE - OUTAGE_MINUTE),
        create_attack("office", "meter_rollback", at_minute=ROLLBACK_MINUTE, duration_minutes=5),
        create_attack("shop", "out_of_bounds", at_minute=ROLLBACK_MINUTE),
        create_attack("depot", "equivocate", at_minute=ROLLBACK_MINUTE + 15),
    ]
    run, inputs = start_run(directory, events)
    genesis, keys = run.district.genesis, run.district.keys

    def submit_as_quorum(payload):
        for validator in keys.validators[:3]:
            run.submit(sign_entry(payload, validator.owner, genesis.fingerprint))

    run.run_until(RULING_MINUTE)
    case = next(flag.case for flag in run.flags if flag.rule == "meter_rollback")
    submit_as_quorum(Ruling(1, case, Verdict.DISMISSED))
    run.run_until(SERVICE_MINUTE)
    submit_as_quorum(MeterService(1, OFFICE, 0, genesis.sites[OFFICE].meter, run.time_ms))
    run.run_until(LAST_MINUTE)
    return seal_run(run, inputs)


def create_scheduleless_ledger(directory):
    """The outage begins in the first solve, so no schedule is ever published."""
    run, inputs = start_run(directory, create_outage(at_solve=1, at_round=1))
    run.run_until(5)
    return seal_run(run, inputs)


def create_invoiced_ledger(directory):
    """A billing period of one day is final, and the shop's meter has read low for its last hours."""
    defaults = MarketParameters()
    parameters = replace(defaults, billing=replace(defaults.billing, period_day_count=1))
    attack = create_attack("shop", "meter_scale", at_minute=20 * 60, magnitude=0.5)
    run, inputs = start_run(directory, [attack], parameters=parameters, reading_period_ms=INTERVAL_MS)
    run.run_until(26 * 60 + 20)
    return seal_run(run, inputs)


def create_scarce_ledger(directory):
    """The office's feeder is full, and later the grid connection. One interval of each has the full cap."""

    def create_site(site_id, cost_per_kwh, **fields):
        load = build_load(100) | {"type": "curtailable_load", "min_fraction": 0, "cost_per_kwh": cost_per_kwh}
        return {"id": site_id, "electricity": {"max_draw_kw": 500}, "devices": [load], **fields}

    document = build_document([build_load(10)])
    document["sites"][0]["devices"][0]["max_import_kw"] = 450
    document["sites"][PLANT] = create_site("plant", 10)
    document["sites"][PLANT]["devices"][0] |= {"profile": "demand"}
    document["sites"] += [
        create_site("office", 20, feeder="north"),
        create_site("shop", 30),
        create_site("depot", 30),
    ]
    document["feeders"] = [{"id": "north", "electricity": {"max_draw_kw": "cable"}}]
    document["events"] = [
        {"type": "site_silent", "sites": ["shop", "depot"], "at_minute": SILENCE_MINUTE},
        create_attack("plant", "meter_rollback", at_minute=SILENCE_MINUTE + 10, duration_minutes=5),
    ]
    cells = [("cable", "demand"), ("80", "1"), ("80", "1"), ("500", "2"), *[("500", "1")] * 189]
    rows = [[*row, *extra] for row, extra in zip(build_rows(START, 2 * 96), cells, strict=True)]
    scenario, inputs = build_scenario(directory, document | {"currency": "EUR"}, rows), []
    defaults = MarketParameters()
    parameters = replace(defaults, billing=replace(defaults.billing, scarce_interval_count=1))
    run = InProcessDistrict(scenario, parameters, on_block=lambda block, _: inputs.append(block))
    run.run_until(SILENCE_MINUTE + 28)
    return seal_run(run, inputs)


def create_shared_limit_ledger(directory):
    """Three members would draw 300 kW, and one supplies 30 kW, behind a shared limit of 250 kW."""
    load = build_load(100) | {"type": "curtailable_load", "min_fraction": 0, "cost_per_kwh": 0.5}
    member = {"electricity": {"max_draw_kw": 500}, "tariff": {"import_price": 0.2}, "devices": [load]}
    document = build_document([]) | {
        "currency": "EUR",
        "shared_limit": {"max_import_kw": 250, "max_export_kw": 100},
        "sites": [member | {"id": site_id} for site_id in ("shop", "plant", "office")],
    }
    generator = GENERATOR | {"max_kw": 30, "cost_per_kwh": 0}
    supplier = {"id": "park", "electricity": {"max_supply_kw": 50}, "devices": [generator]}
    document["sites"].append(supplier | {"tariff": {"import_price": 0.2, "export_price": 0.1}})
    scenario, inputs = build_scenario(directory, document, build_rows(START, 2 * 96)), []
    run = InProcessDistrict(scenario, on_block=lambda block, _: inputs.append(block))
    run.run_until(35)
    return seal_run(run, inputs)


def create_repeating_ledger(directory):
    """The grid connection falls silent, so a roll publishes a provisional plan."""
    run, inputs = start_run(directory, [{"type": "site_silent", "sites": ["grid"], "at_minute": 10}])
    run.run_until(18)
    return seal_run(run, inputs)


def create_busy_ledger(directory):
    """Three sites each ask for 6 solves in the first interval."""
    run, inputs = start_run(directory, [])
    for index in range(18):
        run.run_until(1 + index / 2)
        site = OFFICE + index % 3
        request = SolveRequest(site, run.time_ms)
        run.submit(
            sign_entry(request, run.district.keys.sites[site].bidding, run.district.genesis.fingerprint)
        )
    run.run_until(12)
    return seal_run(run, inputs)


def find_height(ledger, minute):
    """Return the first height from `minute` after the start on that has no open solve."""
    time_ms = START.timestamp() * 1000 + minute * 60_000
    return ledger.find_height(
        lambda stored: (
            stored.block.header.context.time_ms >= time_ms and not stored.block.header.outcome.open_solve
        )
    )
