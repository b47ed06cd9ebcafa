"""Names members, their keys and changes of membership for people."""

from gridquorum.config.cards import get_card_name, get_card_role, get_meter
from gridquorum.config.genesis_file import format_fingerprint
from gridquorum.config.parameter_table import convert_to_file_units
from gridquorum.config.times import format_time
from gridquorum.protocol.changes import (
    Adjustment,
    Change,
    ConnectionIncrease,
    FeederAddition,
    FeederInsertion,
    FeederLimits,
    GridReplacement,
    KeyReplacement,
    MeteredJoin,
    MeterExchange,
    ParameterChange,
    Proposal,
    Recovery,
    SeatReplacement,
    SiteExit,
    SiteJoin,
    Upgrade,
)
from gridquorum.protocol.encoding import PublicKey
from gridquorum.protocol.genesis import Bounds, Card, FeederCard, MeterCard, SiteCard, ValidatorCard
from gridquorum.protocol.members import Members
from gridquorum.protocol.registers import REGISTER_NAMES
from gridquorum.protocol.units import INTERVAL_MS, MARKETS


def describe_card(card: Card) -> str:
    if isinstance(card, SiteCard) and card.is_shared_limit:
        return f"site {card.site_id}: the limit that the members share; it has no keys, agent or meter"
    parts = [f"key {format_fingerprint(card.owner_key)}"]
    if isinstance(card, ValidatorCard):
        parts.append(f"{card.host} port {card.port}")
    if isinstance(card, SiteCard):
        parts.append("grid connection" if card.is_grid_connection else f"feeder {card.feeders[0] or 'none'}")
        parts += [f"heat feeder {card.feeders[1]}"] * (card.feeders[1] != card.feeders[0])
        parts.append(_describe_bounds(card.bounds))
    if meter := get_meter(card):
        if isinstance(card, SiteCard | FeederCard):
            parts.append(f"meter {_escape_text(meter.serial)} with key {format_fingerprint(meter.key)}")
        parts.append(
            "rated " + " and ".join(_describe_market(meter, market) for market in range(len(MARKETS)))
        )
    return f"{get_card_role(card)} {get_card_name(card)}: {', '.join(parts)}"


def _describe_market(meter: MeterCard, market: int) -> str:
    text = f"{meter.rating_w[market] / 1000:.0f} kW of {MARKETS[market]}"
    if not (meter.has_register_facts and meter.rating_w[market]):
        return text
    registers = slice(2 * market, 2 * market + 2)
    steps = "/".join(map(str, dict.fromkeys(meter.resolutions_wh[registers])))
    ages = "/".join(f"{age_ms / 1000:g}" for age_ms in dict.fromkeys(meter.max_sample_ages_ms[registers]))
    return f"{text} (steps of {steps} Wh, up to {ages} s old)"


def _name_keys(members: Members) -> dict[PublicKey, str]:
    """Return the keys that a proposal can revoke."""
    names = {card.owner_key: f"owner key of validator {card.name}" for card in members.validators}
    for card in members.sites:
        names[card.owner_key] = f"owner key of site {card.site_id}"
        names[card.bidding_key] = f"bidding key of site {card.site_id}"
    names |= {card.owner_key: f"owner key of feeder {card.feeder}" for card in members.feeders}
    names |= {
        members.sites[site].meter.key: f"meter key of {members.sites[site].site_id}"
        for site in members.final_intervals
    }
    return names | dict.fromkeys(members.auditor_keys, "key of an auditor")


def describe_proposal(members: Members, proposal: Proposal) -> str:
    return (
        f"Proposal {format_fingerprint(proposal.digest)}, open until {format_time(proposal.expiry_ms)}\n"
        f"{describe_change(members, proposal.change)}"
    )


def describe_change(members: Members, change: Change) -> str:
    match change:
        case SiteJoin(card=card) | GridReplacement(card=card):
            verb = "join" if isinstance(change, SiteJoin) else "replace the grid connection's site by"
            text = f"{verb} {describe_card(card)}, bidding key {format_fingerprint(card.bidding_key)}"
            if isinstance(change, MeteredJoin):
                registers = ", ".join(map("{} = {}".format, REGISTER_NAMES, change.opening_registers_wh))
                text += f"; billed from {format_time(change.start_ms)}, with {registers}"
            return text
        case SeatReplacement():
            # An applied change has no outgoing validator left to name.
            names = "".join(
                f" of {old.name}" for old in members.validators if old.signing_key == change.revoked_key
            )
            signing_key = format_fingerprint(change.card.signing_key)
            return (
                f"seat {change.seat}{names} goes to {describe_card(change.card)}, signing key {signing_key}"
            )
        case SiteExit():
            return f"site {members.sites[change.site].site_id} leaves"
        case KeyReplacement():
            name = _name_keys(members).get(change.revoked_key, "key")
            successor = format_fingerprint(change.new_key) if change.new_key else "none"
            return f"revoke the {name} {format_fingerprint(change.revoked_key)}; new key: {successor}"
        case Upgrade():
            start = f" from {format_time(change.start_ms)}" if change.start_ms else ""
            return f"upgrade to release {change.release!r}, rules version {change.rules_version}{start}"
        case Recovery():
            return "recovery, which has discarded any block that was finalized from this height on"
        case ParameterChange():
            values = convert_to_file_units(change.values).items()
            return "set " + ", ".join(f"{name} = {value!r}" for name, value in values)
        case FeederInsertion():
            parent = "the district" if change.parent is None else members.feeders[change.parent].feeder
            children = ", ".join(members.feeders[child].feeder for child in change.children)
            return f"add {describe_card(change.card)}; below {parent}" + (
                f", above {children}" if children else ""
            )
        case FeederAddition():
            return f"add {describe_card(change.card)}"
        case FeederLimits():
            return f"limit feeder {members.feeders[change.feeder].feeder} to {_describe_limits(change)}"
        case ConnectionIncrease():
            return f"raise the connection limits of {describe_card(change.card)}"
        case Adjustment():
            unit = members.parameters.account_unit
            parts = [
                f"{members.sites[item.site].site_id} {'pays' if item.amount_micros > 0 else 'receives'} "
                f"{unit.format_micros(abs(item.amount_micros))}"
                for item in change.transfers
            ]
            parts += [
                f"{unit.format_micros(item.amount_micros)} of {members.sites[item.site].site_id}'s bills "
                "does not count for its collateral"
                for item in (change.nonrecurring.amounts if change.nonrecurring else ())
            ]
            return f"adjust the bills for {change.reason!r}: {', '.join(parts)}"
        case MeterExchange():
            serial = _escape_text(change.card.serial)
            return f"meter {serial} with key {format_fingerprint(change.card.key)} is installed"


def _describe_limits(limits: FeederLimits) -> str:
    firm = f"; its owner may restrict it down to {_describe_bounds(limits.firm_bounds, 'the same')}"
    return _describe_bounds(limits.bounds) + (firm if any(limits.firm_bounds) else "")


def _describe_bounds(bounds: tuple[Bounds | None, Bounds | None], absent_text: str = "any") -> str:
    return ", ".join(
        f"{market} {-item.max_supply_w / 1000:g} to {item.max_draw_w / 1000:g} kW"
        if item
        else f"{absent_text} {market}"
        for market, item in zip(MARKETS, bounds, strict=True)
    )


def describe_members(members: Members) -> list[str]:
    lines = [f"{index:4d} {describe_card(card)}" for index, card in enumerate(members.validators)]
    for site, card in enumerate(members.sites):
        lines.append(f"{site:4d} {describe_card(card)}")
        if not card.is_shared_limit:
            lines[-1] += f", bidding key {format_fingerprint(card.bidding_key)}"
        if card.meter.key in members.former_meter_keys:
            lines[-1] += f", meter key {format_fingerprint(card.meter.key)}"
        if (final_interval := members.final_intervals.get(site)) is not None:
            lines[-1] += f"; has left, final bill for {format_time(final_interval * INTERVAL_MS)}"
    for index, feeder in enumerate(members.feeders):
        lines.append(f"{index:4d} {describe_card(feeder)}")
        if (parent := members.feeder_parents[index]) is not None:
            lines[-1] += f"; parent {members.feeders[parent].feeder}"
        lines += [
            f"     limits: {_describe_limits(item)}" for item in members.feeder_limits.get(index, [])[-1:]
        ]
    lines += [f"{i:4d} auditor: key {format_fingerprint(key)}" for i, key in enumerate(members.auditor_keys)]
    return lines + [
        f"Height {applied.height}: {describe_change(members, applied.change)}" for applied in members.changes
    ]


def _escape_text(text: str) -> str:
    """Earlier rules accepted any serial in an exchange."""
    return text if text.isprintable() else repr(text)
