"""Creates every key of a simulated district, and its genesis."""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from functools import partial

import numpy as np
from msgspec import structs

from gridquorum.market.exchange.update import MAX_PRICE
from gridquorum.protocol.encoding import hash_record
from gridquorum.protocol.genesis import FeederCard, Genesis, MeterCard, SiteCard, ValidatorCard, sign_card
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.parameters import MarketParameters
from gridquorum.protocol.registers import REGISTER_COUNT
from gridquorum.protocol.shared_limit import add_limit_card
from gridquorum.protocol.stored_parameters import flatten_table, replace_parameters, store_parameters
from gridquorum.protocol.units import MARKET_COUNT, MARKETS, PRICE_SCALE, Int64Array
from gridquorum.simulation.account_unit import choose_account_unit, find_highest_price, find_typical_price
from gridquorum.simulation.events import LoadStep
from gridquorum.simulation.scenario import Scenario
from gridquorum.simulation.scenario_feeders import store_feeders
from gridquorum.site.inputs.device_file import create_site_card, is_grid_connection
from gridquorum.site.specification import SiteSpecification

# Forecast errors can take a site past its connection limit, and its meter must still measure that.
METER_RATING_FACTOR = 2


@dataclass(frozen=True)
class ValidatorKeys:
    owner: SigningKey
    signing: SigningKey
    tls: SigningKey


@dataclass(frozen=True)
class SiteKeys:
    owner: SigningKey
    bidding: SigningKey
    # Only the simulated meter may use this key.
    meter: SigningKey


@dataclass(frozen=True)
class FeederKeys:
    owner: SigningKey
    check_meter: SigningKey


@dataclass(frozen=True)
class DistrictKeys:
    """In the order of the genesis' cards."""

    validators: tuple[ValidatorKeys, ...]
    sites: tuple[SiteKeys, ...]
    feeders: tuple[FeederKeys, ...]
    auditor: SigningKey


@dataclass(frozen=True)
class District:
    genesis: Genesis
    keys: DistrictKeys


def list_feeder_ids(scenario: Scenario) -> list[str]:
    """In the order of the genesis."""
    site_feeders = {name for site in scenario.sites for name in site.feeders if name is not None}
    return sorted(site_feeders | {feeder.id for feeder in scenario.feeders})


def found_district(
    scenario: Scenario,
    addresses: Sequence[tuple[str, int]],
    parameters: MarketParameters,
    secret_seed: bytes,
) -> District:
    """Return the same district for the same arguments, with one validator per (host, port) in `addresses`.

    Sites keep the scenario's order. `parameters` are fitted to its currency, tolerance, meters and losses.
    """
    feeder_names = list_feeder_ids(scenario)
    keys = _derive_keys(secret_seed, len(addresses), len(scenario.sites), len(feeder_names))
    ratings_w = _compute_meter_ratings_w(scenario)
    feeder_ratings_w: dict[str, Int64Array] = defaultdict(lambda: np.zeros(MARKET_COUNT, np.int64))
    for paths, rating_w in zip(scenario.list_feeder_paths(), ratings_w, strict=True):
        for market, path in enumerate(paths):
            for name in path:
                feeder_ratings_w[name][market] += rating_w[market]
    parameters = _fit_parameters(parameters, scenario)
    if scenario.shared_limit is not None:
        values = scenario.shared_limit.convert_to_founding_values(parameters.account_unit)
        parameters = replace_parameters(parameters, values)
    cards = list(map(partial(_create_site_card, scenario), scenario.sites, keys.sites, ratings_w))
    genesis = Genesis(
        name=scenario.name[:128],
        first_interval=scenario.start_interval,
        validators=tuple(map(_create_validator_card, range(len(addresses)), addresses, keys.validators)),
        sites=add_limit_card(cards, parameters),
        feeders=tuple(
            _create_feeder_card(scenario, name, feeder_keys, feeder_ratings_w[name])
            for name, feeder_keys in zip(feeder_names, keys.feeders, strict=True)
        ),
        auditor_keys=(keys.auditor.public_key,),
        stored_parameters=store_parameters(
            dict(flatten_table(parameters)) | store_feeders(scenario.feeders, scenario.forecast)
        ),
    )
    return District(genesis, keys)


def _fit_parameters(parameters: MarketParameters, scenario: Scenario) -> MarketParameters:
    """A district knows its meters' class and its feeders' losses, though not each meter's error."""
    metering = parameters.metering
    metering = structs.replace(
        metering,
        meter_tolerance_ppm=max(metering.meter_tolerance_ppm, round(scenario.meter_error_fraction * 1e6)),
        meter_noise_ppm=max(metering.meter_noise_ppm, round(scenario.meter_noise_fraction * 1e6)),
        feeder_loss_ppm=round(scenario.feeder_loss_fraction * 1e6),
    )
    tolerance_w = round(scenario.balance_tolerance_kw * 1000)
    unit = choose_account_unit(scenario)
    infeasible_price = min(round(2 * PRICE_SCALE * find_highest_price(scenario) / unit.value), MAX_PRICE)
    billing, typical_price = parameters.billing, find_typical_price(scenario)
    if typical_price is not None and billing == MarketParameters().billing:
        billing = structs.replace(billing, price_cap_micros_per_kwh=unit.compute_price_cap(typical_price))
    return structs.replace(
        parameters,
        billing=billing,
        balance_tolerance_w=tolerance_w,
        metering=metering,
        infeasible_price=max(parameters.infeasible_price, infeasible_price),
        account_unit_exponent=unit.exponent,
        currency=scenario.currency,
    )


def _derive_keys(
    secret_seed: bytes, validator_count: int, site_count: int, feeder_count: int
) -> DistrictKeys:
    def derive_keys(party: str, index: int, count: int) -> list[SigningKey]:
        seeds = (hash_record(b"simulated key", (secret_seed, party, index, role)) for role in range(count))
        return list(map(SigningKey, seeds))

    return DistrictKeys(
        validators=tuple(ValidatorKeys(*derive_keys("validator", i, 3)) for i in range(validator_count)),
        sites=tuple(SiteKeys(*derive_keys("site", i, 3)) for i in range(site_count)),
        feeders=tuple(FeederKeys(*derive_keys("feeder", i, 2)) for i in range(feeder_count)),
        auditor=derive_keys("auditor", 0, 1)[0],
    )


def _compute_meter_ratings_w(scenario: Scenario) -> Int64Array:
    """Size each site's meter for its connection and for the load steps that the scenario gives it."""
    ratings_w = np.array(
        [[max(limit.upper_w, -limit.lower_w) for limit in site.limits] for site in scenario.sites], np.int64
    )
    site_indexes = {site.id: index for index, site in enumerate(scenario.sites)}
    for event in scenario.events:
        if isinstance(event, LoadStep):
            indexes = [site_indexes[site_id] for site_id in event.sites]
            ratings_w[indexes, MARKETS.index(event.market)] += round(abs(event.delta_kw) * 1000)
    for index, site in enumerate(scenario.sites):
        if is_grid_connection(site):  # It absorbs the other sites' electricity, whatever its limits.
            ratings_w[index, 0] = ratings_w[:, 0].sum()
    return METER_RATING_FACTOR * ratings_w


def _create_validator_card(index: int, address: tuple[str, int], keys: ValidatorKeys) -> ValidatorCard:
    public_keys = (keys.owner.public_key, keys.signing.public_key, keys.tls.public_key)
    return sign_card(ValidatorCard(f"validator-{index:02d}", *public_keys, *address), keys.owner)


def _create_meter_card(scenario: Scenario, key: SigningKey, rating_w: Int64Array) -> MeterCard:
    serial = f"M-{key.public_key[:6].hex()}"
    errors = (
        [value] * REGISTER_COUNT for value in (scenario.meter_resolution_wh, scenario.meter_sample_age_ms)
    )
    return MeterCard.create(serial, key.public_key, map(int, rating_w), *errors)


def _create_site_card(
    scenario: Scenario, site: SiteSpecification, keys: SiteKeys, rating_w: Int64Array
) -> SiteCard:
    return create_site_card(
        site, keys.owner, keys.bidding.public_key, _create_meter_card(scenario, keys.meter, rating_w)
    )


def _create_feeder_card(scenario: Scenario, name: str, keys: FeederKeys, rating_w: Int64Array) -> FeederCard:
    card = FeederCard(name, keys.owner.public_key, _create_meter_card(scenario, keys.check_meter, rating_w))
    return sign_card(card, keys.owner)
