"""`genesis show` finds the mistakes that `genesis create` refuses, in a genesis that somebody else made."""

import pytest
from msgspec.structs import replace

from gridquorum.config.assembly import check_genesis
from gridquorum.config.genesis_file import format_fingerprint, read_genesis_file, write_genesis_file
from gridquorum.config.key_files import read_key_file
from gridquorum.protocol.genesis import Bounds, sign_card
from gridquorum.protocol.stored_parameters import store_parameters
from tests.deployment.founders import run_command


def set_zero_limits(root, genesis):
    card = replace(genesis.sites[0], bounds=(Bounds(0, 0),) * 2)
    card = sign_card(card, read_key_file(root / "cold-store" / "owner.key"))
    return replace(genesis, sites=(card, *genesis.sites[1:]))


def lower_check_meter_rating(root, genesis):
    (card,) = genesis.feeders
    card = replace(card, check_meter=card.check_meter.replace_rating((899_000, 0)))
    return replace(genesis, feeders=(sign_card(card, read_key_file(root / "feeder" / "owner.key")),))


def set_timeout_in_seconds(_, genesis):
    return replace(genesis, stored_parameters=store_parameters({"solve_timeout_ms": 60}))


@pytest.mark.parametrize(
    ("add_mistake", "expected"),
    [
        (set_zero_limits, "site 'cold-store': all connection limits are 0"),
        (lower_check_meter_rating, "feeder 'feeder-1': the meter is rated 899 kW"),
        (set_timeout_in_seconds, "`solve_timeout_ms` = 60"),
    ],
)
def test_founding_mistake_is_reported_and_stops_no_existing_district(root, add_mistake, expected):
    path = root / "genesis.json"
    genesis = add_mistake(root, read_genesis_file(path))
    write_genesis_file(path, genesis)
    output = run_command("genesis", "show", path, exit_code=2)
    assert expected in output
    assert format_fingerprint(genesis.fingerprint) in output
    check_genesis(path, genesis)
