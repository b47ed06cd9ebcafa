import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from gridquorum.market.state import State, decode_snapshot, encode_state
from gridquorum.market.transition.entries import is_account_entry_pending
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.cases import Dispute, MeterService, Ruling, Verdict
from gridquorum.protocol.encoding import ZERO_DIGEST, encode
from gridquorum.protocol.genesis import MeterCard
from gridquorum.protocol.outcome import DocumentKind
from gridquorum.protocol.payloads import Reading
from gridquorum.protocol.payments import MAX_PAYMENT_MICROS, Payment, PaymentBatch, Tariff
from gridquorum.protocol.units import HORIZON, HOUR_MS, INTERVAL_MS
from gridquorum.simulation.events import LoadStep
from gridquorum.simulation.in_process import InProcessDistrict
from gridquorum.simulation.physics.meter_adversaries import ReversedMeter, ScaledMeter
from tests.market.meter_cards import declare_registers
from tests.market.metered_district import NOISE, MeteredDistrict, create_scenario


def create_power_w(*loads_kw):
    power_w = np.zeros((len(loads_kw) + 1, 2, 96))
    power_w[:-1, 0] = 1000 * np.array(loads_kw)[:, None]
    return power_w


def check_money_is_conserved(district):
    """Each document sums to 0, and the district's accounts have what the final bills have paid them."""
    for summary, bills in zip(district.summaries, district.bills, strict=True):
        assert sum(bill.total_micros for bill in bills) + summary.balancing_payment_micros == 0
    final, paid_micros = district.final, 0
    for summary, bills in zip(final.summaries, final.bills, strict=True):
        total_micros = sum(bill.total_micros for bill in bills.values())
        other_micros = summary.balancing_payment_micros + summary.default_fund_payment_micros
        assert total_micros + other_micros + sum(item for _, item in summary.suspense_payments_micros) == 0
        paid_micros += total_micros
    accounts_micros = final.history.balancing_micros + district.state.settlement.clearing.default_fund_micros
    assert paid_micros == accounts_micros - final.history.suspense.balances_micros.sum()


def test_site_on_schedule_pays_its_plan():
    district = MeteredDistrict(create_scenario([400, 100]))
    district.publish(price=0.2)
    district.run(2)
    amounts = [[(line.kind, line.amount_micros) for line in bills[0].lines] for bills in district.bills]
    assert amounts == [[(LineKind.TRADE, 20_000_000)]] * 2
    assert district.sum_lines(2) == -50_000_000
    assert district.final.summaries[0].balancing_pool.amount_micros == 0


def test_summary_has_the_scheduled_and_metered_draw_without_the_grid():
    district = MeteredDistrict(create_scenario([400, 100]))
    district.publish(create_power_w(300, -50))
    district.physics.start_event(LoadStep(sites=("site-0",), market="electricity", delta_kw=40, at_minute=0))
    district.run(1)
    summary = district.summaries[0]
    assert (summary.scheduled_draw_w, summary.metered_draw_wh) == ((300_000, 0), (85_000, 0))


def test_withdrawn_bid_pays_the_price_difference():
    district = MeteredDistrict(create_scenario([400, 100]))
    district.publish(create_power_w(-400, 100), price=0.1)
    district.publish(create_power_w(400, 100), price=0.3)
    district.run(1)
    assert district.sum_lines(0, LineKind.TRADE) == -100 * 100_000 + 200 * 300_000


@pytest.mark.parametrize("price", [0.2, -0.2])
@pytest.mark.parametrize("delta_kw", [100, -100])
def test_deviation_pays_the_adder_at_any_price(price, delta_kw):
    district = MeteredDistrict(create_scenario([400, 100]))
    district.publish(price=price)
    district.physics.start_event(
        LoadStep(sites=("site-0",), market="electricity", delta_kw=delta_kw, at_minute=0)
    )
    district.run(1)
    assert district.sum_lines(0, LineKind.DEVIATION) == round(price * delta_kw / 4 * 1e6)
    assert district.sum_lines(0, LineKind.DEVIATION_ADDER) == 25 * 30_000
    assert district.sum_lines(2, LineKind.DEVIATION_ADDER) == 0
    assert district.final.summaries[0].balancing_pool.amount_micros == -25 * 30_000


@pytest.mark.parametrize("unused_kw", [8, 200])
def test_unused_energy_is_refunded_at_the_usual_price_however_little_it_is(unused_kw):
    district = MeteredDistrict(create_scenario([400, 100]))
    district.publish(price=np.where(np.arange(96) == 1, 4.0, 0.2))
    district.run(1)
    district.physics.start_event(LoadStep(("site-0",), "electricity", -unused_kw, at_minute=0))
    district.run(1)
    refund_micros = -district.sum_lines(0, LineKind.DEVIATION, LineKind.MISSED_ROW)
    assert refund_micros == pytest.approx(unused_kw / 4 * 200_000, rel=0.01)


def test_losses_are_shared_by_energy():
    district = MeteredDistrict(create_scenario([400, 100], feeder_loss_fraction=0.02))
    district.publish()
    district.run(1)
    losses_micros = [district.sum_lines(site, LineKind.FEEDER_LOSS) for site in range(3)]
    assert losses_micros == pytest.approx([400_000, 100_000, 0], abs=400)


def test_credit_has_the_envelope_and_the_misses_of_measured_intervals():
    district = MeteredDistrict(create_scenario([400, 100]))
    district.publish(create_power_w(-200, 100))
    district.physics.start_event(LoadStep(sites=("site-0",), market="electricity", delta_kw=120, at_minute=0))
    district.run(9)
    district.run(1, lost_meters=[0])
    credit = district.state.credit.ranges
    assert credit.envelope_w[0, 0].tolist() == credit.delivered_w[0, 0].tolist() == [80_000, 0]
    assert (credit.measured_counts[0], credit.miss_scores[0, 0].tolist()) == (9, [9 * 8 - 1, 0])


def test_register_that_updates_slowly_gets_its_metered_range_from_the_final_run():
    """Site 0 draws 400 kW. Its row has all of that energy in every fourth interval, which proves nothing."""
    district = MeteredDistrict(create_scenario([400, 100], limit_kw=2000))
    declare_registers(district, 0, max_age_ms=HOUR_MS)
    meter, registers = district.physics.meters[0], {}
    sign_reading = meter.sign_reading

    def sign_stale_reading(time_ms, registers_wh, *_):
        return sign_reading(time_ms, registers.setdefault(time_ms // INTERVAL_MS // 4, registers_wh))

    meter.sign_reading, power_w = sign_stale_reading, create_power_w(0, 100)
    power_w[0, 0, ::4] = 1_600_000
    for interval_count in (HORIZON // 2 - 1, HORIZON // 2 + 9):
        district.publish(power_w)
        district.run(interval_count)
    provisional_wh = sum(bills[0].metered_wh[0] for bills in district.bills[:HORIZON])
    assert provisional_wh == district.published_days.sum_energy_wh(0) == 24 * 400_000
    credit = district.state.credit.ranges
    assert credit.envelope_w[0, 0].tolist() == pytest.approx([0, 400_000], abs=100)
    assert credit.measured_counts[0] == HORIZON - 8, "the hours at both ends may reach beyond the day"


def test_market_without_a_connection_makes_no_bill_an_estimate():
    """An idle register that may update hourly shows nothing about the last hour."""
    district = MeteredDistrict(create_scenario([400, 100]))
    declare_registers(district, 0, max_age_ms=(0, 0, HOUR_MS, HOUR_MS))
    district.publish()
    district.run(4)
    assert not any(bills[0].is_estimated for bills in district.bills)
    assert district.state.credit.ranges.measured_counts[0] == 4


def test_site_proves_its_own_bill():
    transitions = []
    district = InProcessDistrict(
        create_scenario([400, 100]), on_block=lambda _, result: transitions.append(result)
    )
    district.run_until(31)
    first, second = (
        result for result in transitions if result.outcome.document_kinds == (DocumentKind.BILLS,)
    )
    inclusion = second.documents[0].get_inclusion(1 + 1)
    assert inclusion.proves(transitions[-1].outcome.bills.root)
    assert inclusion.leaf == encode(district.bills[1][1][1])
    assert district.bills[1][0].previous_height == first.outcome.bills.height


STEPS = st.tuples(
    st.floats(-1, 3),
    st.integers(-500, 500),
    st.sampled_from([None, ScaledMeter(0.5), ScaledMeter(1.5), ReversedMeter()]),
    st.integers(0, 3),
    st.sets(st.integers(0, 3), max_size=2),
    st.sampled_from([None, *Verdict]),
)


@settings(max_examples=40, deadline=None)
@given(st.lists(STEPS, min_size=1, max_size=16))
def test_payments_sum_to_zero_under_attacks_and_rulings(steps):
    district = MeteredDistrict(create_scenario([400, 300], **NOISE), reading_period_ms=300_000)
    for price, power_kw, adversary, meter, lost_meters, verdict in steps:
        district.publish(create_power_w(power_kw, 300), price)
        district.physics.meters[meter].adversaries[:] = [adversary] if adversary else []
        district.run(1, lost_meters)
        for case in list(district.state.credit.cases.open_cases) if verdict is not None else []:
            ruling = Ruling(0, case, verdict, *((0, 10**9) if verdict != Verdict.DISMISSED else ()))
            district.commit([district.sign(ruling, keys.owner) for keys in district.keys.validators[:3]])
    check_money_is_conserved(district)


COUNTERS = st.sampled_from([0, 1, 2, 3, (1 << 60) - 1])
INDEXES = st.sampled_from([0, 1, 2, 3, 4, (1 << 31) - 1])
TIMES_MS = COUNTERS | st.integers(0, 3 * INTERVAL_MS).map(lambda offset_ms: 1_799_625_600_000 + offset_ms)
REGISTERS = st.tuples(*[st.sampled_from([0, 1, 50_000, 1 << 31, (1 << 32) - 1])] * 4)
CARDS = st.builds(MeterCard, st.just("serial"), st.just(bytes(32)), st.tuples(COUNTERS, COUNTERS))
PAYMENTS = st.builds(Payment, INDEXES, st.sampled_from([-MAX_PAYMENT_MICROS, -1, 1, MAX_PAYMENT_MICROS]))
TARIFF_PRICES = st.sampled_from([-(1 << 31), 0, (1 << 31) - 1]).map(
    lambda price: np.full(192, price, "<i4").tobytes()
)
PAYLOADS = st.one_of(
    st.builds(Reading, COUNTERS, TIMES_MS, REGISTERS, st.just(ZERO_DIGEST)),
    st.builds(MeterService, COUNTERS, INDEXES, COUNTERS, CARDS, TIMES_MS),
    st.builds(Dispute, COUNTERS, st.text(max_size=3)),
    st.builds(Ruling, COUNTERS, COUNTERS, st.sampled_from(Verdict), st.none() | INDEXES, COUNTERS),
    st.builds(PaymentBatch, COUNTERS, COUNTERS, st.tuples(PAYMENTS, PAYMENTS), TIMES_MS),
    st.builds(Tariff, INDEXES, COUNTERS, COUNTERS, TARIFF_PRICES, TARIFF_PRICES),
)


@settings(max_examples=60, deadline=None)
@given(st.lists(st.lists(PAYLOADS, max_size=5), min_size=1, max_size=5))
def test_no_signed_entry_makes_execution_raise(blocks):
    district = MeteredDistrict(create_scenario([400, 300]))
    district.publish()
    keys = district.keys
    signers = [
        key for party in (*keys.sites, *keys.feeders, *keys.validators) for key in vars(party).values()
    ]
    for payloads in blocks:
        entries = [district.sign(payload, signer) for payload in payloads for signer in signers]
        for entry in entries:
            is_account_entry_pending(district.state, entry, district.time_ms)
        district.commit(entries, district.time_ms + INTERVAL_MS)
        district.publish()
    data = encode_state(district.state)
    assert encode_state(decode_snapshot(district.genesis, data, State)) == data
    check_money_is_conserved(district)
