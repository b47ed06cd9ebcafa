"""Generates a district's sites, and sizes its supply so that every plan is feasible.

Standby plant at the hospital and the largest factories covers the highest heat demand of all generated
days, and the highest electric demand beyond the grid limit, with no help from the energy centre.

In a flat district no site holds a tenth of the flexibility: many equal energy centres have the standby plant,
and generate most of what the grid connection would import.
"""

import collections
import math
from collections.abc import Iterable, Mapping
from dataclasses import dataclass

import numpy as np

from gridquorum.protocol.units import HORIZON, MARKETS, FloatArray
from gridquorum.simulation.generator.devices import DeviceGenerator
from gridquorum.simulation.generator.plant import BATCH_FACTORY_SHARE, PlantGenerator
from gridquorum.site import specification as spec
from gridquorum.site.inputs.input_limits import list_power_ranges

SITES_PER_FEEDER = 20
STANDBY_FACTORY_SHARE = 0.15
STANDBY_MARGIN = 1.1  # Also covers a demand-response shift.
CONNECTION_MARGIN = 1.15
GRID_LIMIT_SHARE = 0.9  # Of the first day's peak import, so that the limit binds.
FLAT_SITES_PER_CENTRE = 10
FLAT_GRID_SHARE = 0.08
MIN_SIZE_KW, MAX_SIZE_KW = 15.0, 6000.0

# Share of the sites, median size in kW, and the standard deviation of the size's logarithm.
_SITE_KINDS = {
    "factory": (0.41, 150.0, 1.15),
    "office_tower": (0.43, 85.0, 0.85),
    "cold_store": (0.16, 80.0, 0.9),
}


@dataclass
class _SiteDraft:
    kind: str
    size_kw: float
    devices: list[spec.Device]


def generate_sites(
    site_count: int,
    columns: Mapping[str, FloatArray],
    rng: np.random.Generator,
    is_flat: bool,
    has_plant: bool,
    min_feeder_count: int,
) -> tuple[spec.SiteSpecification, ...]:
    """Return the consumers, followed by the hospital, the energy centres and the grid connection."""
    # Streams of their own, so that the other devices do not depend on them.
    consent_rng, plant_rng = rng.spawn(2)
    generator, plant_generator = DeviceGenerator(rng), PlantGenerator(plant_rng, columns)
    centre_count = math.ceil(site_count / FLAT_SITES_PER_CENTRE) if is_flat else 1
    drafts = _generate_consumers(site_count - 2 - centre_count, generator, rng)
    factories = [draft for draft in drafts if draft.kind == "factory"]
    for factory in factories[:: round(1 / BATCH_FACTORY_SHARE)] if has_plant else ():
        factory.devices.append(plant_generator.generate_batch(factory.size_kw))
    hospital_kw = min(4000.0, 0.3 * sum(draft.size_kw for draft in drafts))
    hospital = _SiteDraft("hospital", hospital_kw, generator.generate_hospital(hospital_kw))
    drafts.append(hospital)

    loads = [device for draft in drafts for device in draft.devices]
    electricity_kw, heat_kw = (estimate_demand_kw(loads, market, columns) for market in MARKETS)
    centre_peaks_kw = float(electricity_kw.max()) / centre_count, float(heat_kw.max()) / centre_count
    centres = [
        _SiteDraft("energy_centre", 1.0, generator.generate_energy_centre(*centre_peaks_kw))
        for _ in range(centre_count)
    ]
    drafts += centres

    devices = [device for draft in drafts for device in draft.devices]
    chp_kw = sum(float(device.max_kw) for device in devices if isinstance(device, spec.Chp))
    pv_kw = sum(device.peak_kw for device in devices if isinstance(device, spec.Pv)) * columns["solar"]
    import_kw = float(math.ceil(GRID_LIMIT_SHARE * ((electricity_kw - pv_kw)[:HORIZON].max() - chp_kw)))
    standby_electricity_kw = STANDBY_MARGIN * float(electricity_kw.max()) - import_kw
    factories.sort(key=lambda draft: -draft.size_kw)
    hosts = [hospital, *factories[: math.ceil(STANDBY_FACTORY_SHARE * len(factories))]]
    if is_flat:
        hosts = centres
        for centre in centres:
            centre.devices.append(
                generator.generate_gas_engine((1 - FLAT_GRID_SHARE) * import_kw / centre_count)
            )
        import_kw = float(math.ceil(FLAT_GRID_SHARE * import_kw))
    export_kw = float(math.ceil(0.4 * import_kw))
    host_size_kw = sum(host.size_kw for host in hosts)
    standby_heat_kw = STANDBY_MARGIN * float(heat_kw.max())
    for host in hosts:
        share = host.size_kw / host_size_kw
        host.devices += generator.generate_standby_plant(
            share * standby_electricity_kw, share * standby_heat_kw
        )

    consent_generator = DeviceGenerator(consent_rng)
    for draft in drafts:
        if draft.kind in _SITE_KINDS:
            draft.devices = consent_generator.offer_last_resort(draft.devices)
        if has_plant:
            draft.devices = [plant_generator.make_switchable(device, draft.kind) for device in draft.devices]

    feeder_count = max(math.ceil(len(drafts) / SITES_PER_FEEDER), min_feeder_count)
    digit_count = max(3, len(str(site_count - 1)))
    peaks = {name: float(values.max()) for name, values in columns.items()}
    sites = [
        spec.SiteSpecification(
            id=f"{draft.kind.replace('_', '-')}-{index:0{digit_count}}",
            kind=draft.kind,
            feeder=f"feeder-{index % feeder_count:02}",
            electricity=_size_connection(draft.devices, "electricity", peaks),
            heat=_size_connection(draft.devices, "heat", peaks),
            devices=tuple(draft.devices),
        )
        for index, draft in enumerate(drafts)
    ]
    grid = spec.SiteSpecification(
        id=f"grid-{site_count - 1:0{digit_count}}",
        kind="grid",
        electricity=spec.ConnectionLimits(max_draw_kw=export_kw, max_supply_kw=import_kw),
        devices=(spec.Grid(import_kw, export_kw, "import_price", "export_price"),),
    )
    return (*sites, grid)


def _generate_consumers(count: int, generator: DeviceGenerator, rng: np.random.Generator) -> list[_SiteDraft]:
    """Begin with one fully equipped site of each kind, so that a small district has every device type."""
    generate_devices = {
        "factory": generator.generate_factory,
        "office_tower": generator.generate_office_tower,
        "cold_store": generator.generate_cold_store,
    }
    kinds = list(_SITE_KINDS)
    shares = [share for share, _, _ in _SITE_KINDS.values()]
    drafts = []
    for index in range(count):
        is_complete = index < len(kinds)
        kind = kinds[index if is_complete else rng.choice(len(kinds), p=shares)]
        _, median_kw, log_deviation = _SITE_KINDS[kind]
        size_kw = median_kw * rng.lognormal(sigma=log_deviation)
        # The smallest districts must still be large against the balance tolerance.
        size_kw = min(max(size_kw, 4 * median_kw if is_complete else MIN_SIZE_KW), MAX_SIZE_KW)
        drafts.append(_SiteDraft(kind, size_kw, generate_devices[kind](size_kw, is_complete)))
    return drafts


def estimate_demand_kw(
    devices: Iterable[spec.Device], market: str, columns: Mapping[str, FloatArray]
) -> FloatArray:
    """Return the demand with no curtailment, constant zone temperatures and flat shiftable loads."""
    constant_kw = 0.0
    scale_kw_by_column: dict[spec.Series, float] = collections.defaultdict(float)
    for device in devices:
        match device:
            case spec.FixedLoad() | spec.CurtailableLoad() if device.market == market:
                scale_kw_by_column[device.profile] += device.scale_kw
            case spec.ShiftableLoad() if device.market == market:
                constant_kw += device.energy_kwh / 24
            case spec.BatchLoad() if device.market == market:
                constant_kw += device.power_kw * device.duration_minutes / spec.DAY_MINUTES
            case spec.ThermalZone() if device.market == market:
                constant_kw += device.conductance_kw_per_k * device.initial_c / device.gain
                scale_kw_by_column[device.ambient_c] -= device.conductance_kw_per_k / device.gain
    terms = [scale_kw * columns[str(name)] for name, scale_kw in scale_kw_by_column.items()]
    return np.asarray(constant_kw + sum(terms, np.zeros(len(next(iter(columns.values()))))))


def _size_connection(
    devices: list[spec.Device], market: str, peaks: Mapping[str, float]
) -> spec.ConnectionLimits:
    draw_kw = supply_kw = 0.0
    for item in (item for device in devices for item in list_power_ranges(device) if item.market == market):
        peak = peaks[item.series] if isinstance(item.series, str) else item.series
        draw_kw += max(item.highest_kw, 0) * peak
        supply_kw += max(-item.lowest_kw, 0) * peak
    return spec.ConnectionLimits(float(math.ceil(CONNECTION_MARGIN * draw_kw)), float(math.ceil(supply_kw)))
