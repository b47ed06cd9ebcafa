"""One interval's bills.

Every payment has the balancing account, a feeder's account or the escrow as its counterparty, so the
payments sum to zero. The balancing account pays its balance back to the sites by their energy.
"""

from collections.abc import Collection, Mapping, Sequence
from typing import Final, NamedTuple

from gridquorum.market.arithmetic import QWH_PER_WH, divide_in_proportion, pack_zeros
from gridquorum.market.cases import Cases, list_flags
from gridquorum.market.delivery import Delivery
from gridquorum.market.positions import QWH_PER_KWH, Position
from gridquorum.market.topology import Topology
from gridquorum.protocol.bills import Bill, BillsSummary, Line, LineKind
from gridquorum.protocol.cases import Verdict
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.units import MARKET_COUNT

# The account first has to buy back the drift that it was paid for, so it pays out gradually.
BALANCING_PAYOUT_INTERVAL_COUNT: Final = 16
# Restitution alone would leave a site that disabled its meter the deviation adders that it avoided.
MIN_PENALTIES_PER_DEPOSIT: Final = 128


class Funds(Record, frozen=True):
    # By site.
    held_micros: tuple[int, ...]
    deposits_micros: tuple[int, ...]
    # By feeder: the value of unexplained energy that no site has been charged for.
    unexplained_micros: tuple[int, ...]
    balancing_micros: int = 0


class SettlementInput(NamedTuple):
    interval: int
    position: Position
    # By meter.
    deliveries: Sequence[Delivery]
    # By feeder and market.
    expected_losses_wh: Sequence[Sequence[int]]
    # Their unexplained energy stays in their accounts.
    undecided_feeders: Collection[int]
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


def settle_interval(
    topology: Topology, funds: Funds, inputs: SettlementInput
) -> tuple[Funds, BillsSummary, list[Bill]]:
    draft = _Draft(topology, funds, inputs)
    draft.bill_energy()
    draft.bill_penalties()
    for feeder in range(len(topology.feeder_sites)):
        draft.bill_feeder(feeder)
    draft.apply_rulings()
    payout_micros = funds.balancing_micros // BALANCING_PAYOUT_INTERVAL_COUNT
    draft.share(draft.select_present(topology.member_sites), LineKind.BALANCING, None, -payout_micros)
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
    )
    balancing_micros = funds.balancing_micros + surplus_micros
    return (
        Funds(tuple(draft.held), tuple(draft.deposits), tuple(draft.unexplained), balancing_micros),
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
        self._flagged_feeders = {flag.feeder for flag in self._flags}
        # A ruling also covers the interval that it is settled with.
        self._flagged_feeders.update(resolution.feeder for resolution in inputs.cases.resolutions)
        self._lines: list[list[Line]] = [[] for _ in range(topology.site_count)]
        self.totals = [0] * topology.site_count
        self.held = list(funds.held_micros)
        self.deposits = list(funds.deposits_micros)
        self.unexplained = list(funds.unexplained_micros)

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
            ruling, feeder, site = resolution.ruling, resolution.feeder, resolution.ruling.liable_site
            if feeder is not None and ruling.verdict != Verdict.DISMISSED:
                if site is not None:
                    self._add_line(site, LineKind.RESTITUTION, None, self.unexplained[feeder])
                self.unexplained[feeder] = 0
            if site is not None:
                min_penalty = self.deposits[site] // MIN_PENALTIES_PER_DEPOSIT
                penalty = min(max(ruling.penalty_micros, min_penalty), self.deposits[site])
                self._add_line(site, LineKind.PENALTY, None, penalty)
                self._add_line(site, LineKind.DEPOSIT, None, -penalty)
                self.deposits[site] -= penalty

    def bill_feeder(self, feeder: int) -> None:
        """Charge the feeder's gap to its sites; only the expected losses while the gap is in doubt."""
        inputs, sites = self._inputs, self.select_present(self._topology.feeder_sites[feeder])
        is_in_doubt = feeder in inputs.undecided_feeders or feeder in self._flagged_feeders or not sites
        check = inputs.deliveries[self._topology.site_count + feeder]
        members = [inputs.deliveries[site] for site in sites]
        for market, price in enumerate(self._prices):
            gap_wh = check.net_wh[market] - sum([member.net_wh[market] for member in members])
            corrections = _value_correction(check, market) - sum(
                [_value_correction(member, market) for member in members]
            )
            gap = compute_value_micros(QWH_PER_WH * gap_wh, price) + corrections
            expected = compute_value_micros(QWH_PER_WH * inputs.expected_losses_wh[feeder][market], price)
            charge = expected if is_in_doubt else gap
            self.share(sites, LineKind.FEEDER_LOSS, market, charge)
            self.unexplained[feeder] += gap - charge
        if not is_in_doubt:
            self.share(sites, LineKind.FEEDER_LOSS, None, self.unexplained[feeder])
            self.unexplained[feeder] = 0

    def select_present(self, sites: Sequence[int]) -> list[int]:
        return [site for site in sites if site not in self._departed_sites]

    def share(self, sites: Sequence[int], kind: LineKind, market: int | None, amount: int) -> None:
        """Divide `amount` among `sites` by their energy in `market`, or in both."""
        if amount:
            energies = [self._inputs.deliveries[site].gross_wh for site in sites]
            weights = [sum(gross_wh) if market is None else gross_wh[market] for gross_wh in energies]
            for site, part in zip(sites, divide_in_proportion(amount, weights), strict=True):
                self._add_line(site, kind, market, part)

    def hold_money(self) -> None:
        """A flagged site is paid nothing, and covers its feeder's unexplained energy until it clears."""
        disputed = {flag.site: 0 for flag in self._flags if flag.site is not None}
        for feeder, unexplained in enumerate(self.unexplained):
            if feeder in self._flagged_feeders:
                suspects = {
                    flag.site for flag in self._flags if flag.feeder == feeder and flag.site is not None
                }
                disputed.update({site: unexplained // len(suspects) for site in suspects})
        for site, held in enumerate(self.held):
            amount = max(-self.totals[site], disputed[site] - held, 0) if site in disputed else -held
            self._add_line(site, LineKind.HELD, None, amount)
            self.held[site] += amount

    def collect_deposits(self) -> None:
        """A site that has left gets its deposit back, once no open case can claim it."""
        flagged_sites = {flag.site for flag in self._flags}
        feeders_in_dispute = {flag.feeder for flag in self._flags} - {None}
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

    def _add_line(self, site: int, kind: LineKind, market: int | None, amount: int) -> None:
        if amount:
            self._lines[site].append(Line(kind, market, amount))
            self.totals[site] += amount


def _value_correction(delivery: Delivery, market: int) -> int:
    energy_qwh = QWH_PER_WH * delivery.correction_wh[market]
    return compute_value_micros(energy_qwh, delivery.correction_prices_micros_per_kwh[market])
