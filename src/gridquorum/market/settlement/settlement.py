"""One interval's bills.

Every payment has the balancing account, a feeder's account or the escrow as its counterparty, so the
payments sum to zero. The balancing account pays its balance back to the sites by their energy. Shared amounts
are billed at published rates, so that a site can recompute its share; the rounding stays in that account.
"""

from collections.abc import Collection, Mapping, Sequence
from typing import Annotated, Final, NamedTuple

from gridquorum.market.arithmetic import PPM, clip_magnitude, pack_zeros
from gridquorum.market.columns import BY_FEEDER, BY_SITE
from gridquorum.market.credit.cases import Cases, has_gap_account, list_flags
from gridquorum.market.members.topology import Topology
from gridquorum.market.metering.usage import Deliveries
from gridquorum.market.settlement.positions import Position
from gridquorum.protocol.bills import Bill, BillsSummary, Line, LineKind
from gridquorum.protocol.cases import Verdict
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.units import ELECTRICITY, MARKET_COUNT, QWH_PER_KWH, QWH_PER_WH

# The account first has to buy back the drift that it was paid for, so it pays out gradually.
BALANCING_PAYOUT_INTERVAL_COUNT: Final = 16
# Restitution alone would leave a site that disabled its meter the deviation adders that it avoided.
MIN_PENALTIES_PER_DEPOSIT: Final = 128
MAX_RATE_MICROS_PER_KWH: Final = 1 << 60
# The markets of a feeder's rates. None stands for both.
LOSS_RATE_MARKETS: Final = (*range(MARKET_COUNT), None)


class Delivery(NamedTuple):
    """One meter's row of Deliveries."""

    net_wh: Sequence[int]
    gross_wh: Sequence[int]
    correction_wh: Sequence[int]
    correction_prices_micros_per_kwh: Sequence[int]
    is_estimated: bool


def list_deliveries(deliveries: Deliveries) -> list[Delivery]:
    return list(map(Delivery, *(column.tolist() for column in deliveries[: len(Delivery._fields)])))


class Funds(Record, frozen=True):
    # By site.
    held_micros: Annotated[tuple[int, ...], BY_SITE]
    deposits_micros: Annotated[tuple[int, ...], BY_SITE]
    # By feeder: the value of unexplained energy that no site has been charged for.
    unexplained_micros: Annotated[tuple[int, ...], BY_FEEDER]
    balancing_micros: int = 0
    # The value of the district's gap that is in doubt. The balancing account has paid it, and does not share
    # it out yet.
    district_gap_micros: int = 0


class SettlementInput(NamedTuple):
    interval: int
    position: Position
    # By meter.
    deliveries: Sequence[Delivery]
    # Their unexplained energy stays in their accounts. None stands for the district.
    undecided_feeders: Collection[int | None]
    cases: Cases
    previous_height: int
    # By site.
    penalties_micros: Mapping[int, int]


def create_funds(topology: Topology) -> Funds:
    zeros = (0,) * topology.site_count
    return Funds(zeros, zeros, (0,) * len(topology.feeder_sites))


def create_empty_position(topology: Topology, prices_micros_per_kwh: tuple[int, ...]) -> Position:
    zeros, zero_pair = pack_zeros(topology.site_count * MARKET_COUNT), (0,) * MARKET_COUNT
    return Position(zeros, zeros, prices_micros_per_kwh, zero_pair, zero_pair, 0)


def compute_value_micros(energy_qwh: int, price_micros_per_kwh: int) -> int:
    return energy_qwh * price_micros_per_kwh // QWH_PER_KWH


def compute_share_micros(rate_micros_per_kwh: int, delivery: Delivery, market: int | None) -> int:
    return compute_value_micros(_get_weight_qwh(delivery, market), rate_micros_per_kwh)


def settle_interval(
    topology: Topology, funds: Funds, inputs: SettlementInput
) -> tuple[Funds, BillsSummary, list[Bill]]:
    draft = _Draft(topology, funds, inputs)
    draft.bill_energy()
    draft.bill_penalties()
    loss_rates = tuple(map(draft.bill_feeder, range(len(topology.feeder_sites))))
    draft.record_district_gap()
    draft.apply_rulings()
    payout_micros = (funds.balancing_micros + funds.district_gap_micros) // BALANCING_PAYOUT_INTERVAL_COUNT
    balancing_rate = draft.share(
        draft.select_present(topology.member_sites), LineKind.BALANCING, None, -payout_micros
    )
    draft.hold_money()
    draft.collect_deposits()

    bills = draft.create_bills()
    feeder_payments = tuple(
        new - old for new, old in zip(draft.unexplained, funds.unexplained_micros, strict=True)
    )
    escrow_payment = (
        sum(funds.held_micros) + sum(funds.deposits_micros) - sum(draft.held) - sum(draft.deposits)
    )
    surplus_micros = sum(draft.totals) + sum(feeder_payments) + escrow_payment
    summary = BillsSummary(
        inputs.interval,
        inputs.previous_height,
        inputs.position.prices_micros_per_kwh,
        feeder_payments,
        escrow_payment,
        -surplus_micros,
        inputs.position.draw_w,
        tuple(
            sum([max(inputs.deliveries[site].net_wh[market], 0) for site in topology.member_sites])
            for market in range(MARKET_COUNT)
        ),
        inputs.position.shift_w,
        loss_rates,
        balancing_rate,
    )
    balancing_micros = funds.balancing_micros + surplus_micros
    return (
        Funds(
            tuple(draft.held),
            tuple(draft.deposits),
            tuple(draft.unexplained),
            balancing_micros,
            draft.district_gap,
        ),
        summary,
        bills,
    )


class _Draft:
    """The bills and balances while they are computed. Amounts are in micros."""

    def __init__(self, topology: Topology, funds: Funds, inputs: SettlementInput) -> None:
        self._topology = topology
        self._inputs = inputs
        self._prices = inputs.position.prices_micros_per_kwh
        self._scheduled_w: list[list[int]] = inputs.position.power_w.tolist()
        self._departed_sites = topology.get_departed_sites(inputs.interval)
        self._flags = list_flags(inputs.cases)
        # A ruling also covers the interval that it is settled with.
        flags = [*self._flags, *(resolution.flag for resolution in inputs.cases.resolutions)]
        self._feeders_in_doubt = {flag.feeder for flag in flags if has_gap_account(flag)}
        self._feeders_in_doubt.update(inputs.undecided_feeders)
        self._lines: list[list[Line]] = [[] for _ in range(topology.site_count)]
        self.totals = [0] * topology.site_count
        self.held = list(funds.held_micros)
        self.deposits = list(funds.deposits_micros)
        self.unexplained = list(funds.unexplained_micros)
        self.district_gap = funds.district_gap_micros

    def bill_energy(self) -> None:
        topology, inputs = self._topology, self._inputs
        adder = topology.parameters.deviation_adder_micros_per_kwh
        for site, traded in enumerate(inputs.position.traded_micros.tolist()):
            delivery = inputs.deliveries[site]
            # Without a row there is no promise, and so no adder.
            site_adder = adder if topology.is_member_meter(site) and site < inputs.position.row_count else 0
            for market, price in enumerate(self._prices):
                deviation_qwh = QWH_PER_WH * delivery.net_wh[market] - self._scheduled_w[site][market]
                unplanned_qwh = abs(deviation_qwh) + QWH_PER_WH * abs(delivery.correction_wh[market])
                self._add_line(site, LineKind.TRADE, market, traded[market])
                self._add_line(site, LineKind.DEVIATION, market, compute_value_micros(deviation_qwh, price))
                self._add_line(
                    site, LineKind.DEVIATION_ADDER, market, compute_value_micros(unplanned_qwh, site_adder)
                )
                self._add_line(site, LineKind.CORRECTION, market, _value_correction(delivery, market))

    def bill_penalties(self) -> None:
        for site, amount in self._inputs.penalties_micros.items():
            self._add_line(site, LineKind.PENALTY, None, amount)

    def apply_rulings(self) -> None:
        for resolution in self._inputs.cases.resolutions:
            flag, ruling, site = resolution.flag, resolution.ruling, resolution.ruling.liable_site
            if has_gap_account(flag) and ruling.verdict != Verdict.DISMISSED:
                if site is not None and ruling.verdict == Verdict.SITE_LIABLE:
                    self._add_line(site, LineKind.RESTITUTION, None, self._get_unexplained(flag.feeder))
                if flag.feeder is None:
                    self.district_gap = 0
                else:
                    self.unexplained[flag.feeder] = 0
            if site is not None:
                min_penalty = self.deposits[site] // MIN_PENALTIES_PER_DEPOSIT
                penalty = min(max(ruling.penalty_micros, min_penalty), self.deposits[site])
                self._add_line(site, LineKind.PENALTY, None, penalty)
                self._add_line(site, LineKind.DEPOSIT, None, -penalty)
                self.deposits[site] -= penalty

    def bill_feeder(self, feeder: int) -> tuple[int, ...]:
        """Charge its sites the gap, or only the expected losses while in doubt. Return the rates."""
        topology, deliveries = self._topology, self._inputs.deliveries
        sites = self.select_present(topology.feeder_sites[feeder])
        is_in_doubt = feeder in self._feeders_in_doubt or not sites
        check_meter, charges = topology.site_count + feeder, []
        for market, price in enumerate(self._prices):
            gap = self._value_energy([check_meter], market) - self._value_energy(sites, market)
            throughput_wh = sum([deliveries[site].gross_wh[market] for site in sites])
            expected_qwh = QWH_PER_WH * (throughput_wh * topology.parameters.feeder_loss_ppm // PPM)
            charges.append(compute_value_micros(expected_qwh, price) if is_in_doubt else gap)
            self.unexplained[feeder] += gap - charges[-1]
        charges.append(0 if is_in_doubt else self.unexplained[feeder])
        self.unexplained[feeder] -= charges[-1]
        return tuple(
            self.share(sites, LineKind.FEEDER_LOSS, market, charge)
            for market, charge in zip(LOSS_RATE_MARKETS, charges, strict=True)
        )

    def record_district_gap(self) -> None:
        meters = self._topology.district_meters + self._topology.grid_sites
        is_in_doubt = None in self._feeders_in_doubt and bool(self._topology.grid_sites)
        self.district_gap = self.district_gap - self._value_energy(meters, ELECTRICITY) if is_in_doubt else 0

    def select_present(self, sites: Sequence[int]) -> list[int]:
        return [site for site in sites if site not in self._departed_sites]

    def share(self, sites: Sequence[int], kind: LineKind, market: int | None, amount: int) -> int:
        """Divide `amount` among `sites` by their energy in `market`, or in both. Return the rate."""
        if not (amount and sites):
            return 0
        deliveries = self._inputs.deliveries
        weight_qwh = sum([_get_weight_qwh(deliveries[site], market) for site in sites])
        rate = clip_magnitude((amount * QWH_PER_KWH + weight_qwh // 2) // weight_qwh, MAX_RATE_MICROS_PER_KWH)
        for site in sites:
            self._add_line(site, kind, market, compute_share_micros(rate, deliveries[site], market))
        return rate

    def hold_money(self) -> None:
        """A flagged site is paid nothing. It and each suspect cover the unexplained energy of their case."""
        flagged_sites = {flag.site for flag in self._flags if flag.site is not None}
        disputed = dict.fromkeys(flagged_sites, 0)
        gap_flags = [flag for flag in self._flags if has_gap_account(flag)]
        for case in self._inputs.cases.open_cases.values():
            flag = case.flag
            for site in case.suspects:
                # A suspect may be honest, and the false meter decides how large the gap grows.
                amount = min(self._get_unexplained(flag.feeder), self.deposits[site])
                disputed[site] = max(disputed.get(site, 0), amount)
            if flag.site is not None and has_gap_account(flag):
                site_count = len({other.site for other in gap_flags if other.feeder == flag.feeder} - {None})
                disputed[flag.site] = max(
                    disputed[flag.site], self._get_unexplained(flag.feeder) // site_count
                )
        for site, held in enumerate(self.held):
            amount = disputed.get(site, 0) - held
            if site in flagged_sites:
                amount = max(-self.totals[site], amount, 0)
            self._add_line(site, LineKind.HELD, None, amount)
            self.held[site] += amount

    def collect_deposits(self) -> None:
        """A site that has left gets its deposit back, once no open case can claim it."""
        flagged_sites = {flag.site for flag in self._flags}
        feeders_in_dispute = {flag.feeder for flag in self._flags if has_gap_account(flag)}
        for site in self._topology.member_sites:
            amount = self._topology.required_deposits_micros[site] - self.deposits[site]
            if site in self._departed_sites:
                is_claimed = site in flagged_sites or self._topology.site_feeders[site] in feeders_in_dispute
                amount = 0 if is_claimed else -self.deposits[site]
            self._add_line(site, LineKind.DEPOSIT, None, amount)
            self.deposits[site] += amount

    def create_bills(self) -> list[Bill]:
        return [
            Bill(
                site,
                self._inputs.interval,
                tuple(self._scheduled_w[site]),
                tuple(delivery.net_wh),
                tuple(delivery.correction_wh),
                delivery.is_estimated,
                tuple(self._lines[site]),
                self.held[site],
                self.deposits[site],
            )
            for site, delivery in enumerate(self._inputs.deliveries[: self._topology.site_count])
        ]

    def _get_unexplained(self, feeder: int | None) -> int:
        return self.district_gap if feeder is None else self.unexplained[feeder]

    def _value_energy(self, meters: Sequence[int], market: int) -> int:
        deliveries = [self._inputs.deliveries[meter] for meter in meters]
        energy_qwh = QWH_PER_WH * sum([delivery.net_wh[market] for delivery in deliveries])
        corrections = sum([_value_correction(delivery, market) for delivery in deliveries])
        return compute_value_micros(energy_qwh, self._prices[market]) + corrections

    def _add_line(self, site: int, kind: LineKind, market: int | None, amount: int) -> None:
        if amount:
            self._lines[site].append(Line(kind, market, amount))
            self.totals[site] += amount


def _get_weight_qwh(delivery: Delivery, market: int | None) -> int:
    """At least 1, so that sites without energy can share an amount."""
    return max(QWH_PER_WH * (sum(delivery.gross_wh) if market is None else delivery.gross_wh[market]), 1)


def _value_correction(delivery: Delivery, market: int) -> int:
    energy_qwh = QWH_PER_WH * delivery.correction_wh[market]
    return compute_value_micros(energy_qwh, delivery.correction_prices_micros_per_kwh[market])
