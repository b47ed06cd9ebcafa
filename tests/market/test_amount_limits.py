"""No founding and no change lets a site's bills overflow the ledger's amounts."""

import pytest
from msgspec.structs import replace

from gridquorum.config.assembly import LocatedCard, assemble_genesis
from gridquorum.config.charter import Charter
from gridquorum.protocol.change_rules import find_change_error
from gridquorum.protocol.changes import ConnectionIncrease, ParameterChange, SiteJoin
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.genesis import Bounds, sign_card
from gridquorum.protocol.members import Members
from gridquorum.protocol.parameters import BillingParameters
from gridquorum.protocol.units import MAX_POWER_W
from tests.market.district import create_genesis, create_key

CAP_NAME = "billing.price_cap_micros_per_kwh"
# The highest default, and the highest value.
CAPS = [(15_000_000, False), (1 << 30, True)]


@pytest.mark.parametrize(("cap", "is_refused"), CAPS)
def test_founding_and_parameter_change_are_refused_if_a_bill_could_overflow(cap, is_refused):
    genesis = create_genesis(2, MAX_POWER_W // 2)
    error = find_change_error(Members(genesis), ParameterChange(0, {CAP_NAME: cap}), ())
    assert "could overflow" in error if is_refused else error is None
    charter = Charter("test", genesis.first_interval, {CAP_NAME: cap})
    cards = [LocatedCard("", card) for card in (genesis.validators[0], *genesis.sites)]
    if is_refused:
        with pytest.raises(InputError, match="could overflow"):
            assemble_genesis(charter, cards)
    else:
        assert assemble_genesis(charter, cards).sites == genesis.sites


@pytest.mark.parametrize(("cap", "is_refused"), CAPS)
@pytest.mark.parametrize(("change_type", "site"), [(ConnectionIncrease, 1), (SiteJoin, 2)])
def test_card_is_refused_if_its_bills_could_overflow(cap, is_refused, change_type, site):
    members = Members(create_genesis(2, billing=BillingParameters(price_cap_micros_per_kwh=cap)))
    bounds = (Bounds(MAX_POWER_W // 2, MAX_POWER_W // 2),) * 2
    card = replace(create_genesis(3, MAX_POWER_W // 2).sites[site], bounds=bounds)
    error = find_change_error(members, change_type(sign_card(card, create_key("owner", site))), ())
    assert "could overflow" in error if is_refused else error is None
