"""The commands of a scenario. They reach the market only as signed entries in blocks."""

import copy
import datetime
import math
from zoneinfo import ZoneInfo

import numpy as np
from msgspec import structs

from gridquorum.meter.policy import READING_PERIOD_MS
from gridquorum.protocol.bills import MICROS_PER_CURRENCY
from gridquorum.protocol.cases import Ruling
from gridquorum.protocol.changes import Proposal
from gridquorum.protocol.entries import sign_entry
from gridquorum.protocol.payloads import Bid, ProposalApproval, SolveRequest
from gridquorum.protocol.payments import Payment, PaymentBatch
from gridquorum.protocol.units import DAY_MS, HORIZON, IDLE_BLOCK_INTERVAL_MS, INTERVAL_SECONDS, MINUTE_MS
from gridquorum.simulation.in_process import InProcessDistrict
from gridquorum.simulation.scenario import Scenario
from gridquorum.site.forecast import Forecast
from tests.market_scenarios.observer import Observer

START = datetime.datetime(2027, 1, 11, tzinfo=datetime.UTC)
FORECAST_DAY_COUNT = 16
DAY_MINUTES = 24 * 60
# From the end of a day until every meter has reported enough for its final run.
FINAL_RUN_DELAY_MINUTES = 121
# Meters report a change of power within this time, so blocks are then as frequent as in a real district.
CHANGE_DURATION_MS = 20_000
# How many of the four validators' owners must sign.
SIGNER_COUNTS = {Ruling: 3, ProposalApproval: 3, PaymentBatch: 2}


class _Simulation(InProcessDistrict):
    """Adds the faults between the parties and the ledger: halts, and entries that are late or changed."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        # Each is the round before whose block the ledger halts, or 0 for the next block, and a duration.
        self.halts = []
        # Each maps the entries of a block to those that it gets instead.
        self.interceptors = []
        self.open_round = 0
        self.change_time_ms = 0

    def _choose_block_time_ms(self, end_ms):
        if self.halts and self.halts[0][0] <= self.open_round:
            return self.time_ms + self.halts.pop(0)[1]
        time_ms = super()._choose_block_time_ms(end_ms)
        is_changing = self.time_ms < self.change_time_ms + CHANGE_DURATION_MS
        return min(time_ms, self.time_ms + IDLE_BLOCK_INTERVAL_MS) if is_changing else time_ms

    def _change_event(self, event, is_start):
        self.change_time_ms = self.time_ms
        super()._change_event(event, is_start)

    def _commit(self, entries):
        for intercept in self.interceptors:
            entries = intercept(entries)
        super()._commit(entries)


class District(Observer):
    """Real site agents and simulated meters around the market, without consensus.

    Minute 0 is the start of interval 0, and the first solve runs at minute -15. `profiles` are repeated to
    fill the forecast. `keys` are further keys of a scenario file, such as `feeders`.
    """

    def __init__(self, *sites, profiles=None, parameters=None, reading_period_ms=READING_PERIOD_MS, **keys):
        columns = {
            name: np.resize(np.asarray(values, float), FORECAST_DAY_COUNT * HORIZON)
            for name, values in (profiles or {}).items()
        }
        forecast = Forecast(int(START.timestamp()) // INTERVAL_SECONDS, columns, ZoneInfo("UTC"))
        self._scenario = Scenario(start=START, timezone="UTC", sites=sites, forecast=forecast, **keys)
        self._simulation = _Simulation(self._scenario, parameters, reading_period_ms, self._record_block)
        super().__init__(self._simulation.district.genesis)
        if self.genesis.parameters.account_unit_exponent:
            raise ValueError("the sites' prices must be about 0.1 per kWh, so that the unit of account is 1")
        self.keys = self._simulation.district.keys
        # The inputs of `execute_block`, which `tests/golden` replays.
        self.blocks = []
        self._sequence = self._batch_number = 0
        self.lines += [f"> site {describe_site(site)}" for site in sites]

    @property
    def time_ms(self):
        return self._simulation.time_ms

    @property
    def minute(self):
        return self.convert_to_minute(self.time_ms)

    def get_site_keys(self, site_id):
        return self.keys.sites[self.site_ids.index(site_id)]

    def run_until(self, minute):
        """Also finish a solve that is open then. Return the solves that have ended during this call."""
        self._print_command(f"run until minute {minute:g}")
        solve_count = len(self.solves)
        self._simulation.run_until(minute)
        self.print_results()
        return self.solves[solve_count:]

    def finish_day(self):
        """Run until the first open day is final. A halt skips the rolls, and the sites follow their rows."""
        day_count = len(self.final_bills) + 1
        end_minute = day_count * DAY_MINUTES + FINAL_RUN_DELAY_MINUTES
        self.halt_ledger(end_minute - self.minute)
        self.run_until(end_minute + 4)
        assert len(self.final_bills) == day_count, "a meter has not reported"

    def start_event(self, event_type, *site_ids, **keys):
        """Start an event of `docs/scenarios.md`: in the next block, unless `keys` have another trigger."""
        self._print_command(f"{event_type.__struct_config__.tag} {' '.join(site_ids)}{describe_keys(keys)}")
        if "at_solve" not in keys:
            keys.setdefault("at_minute", self.minute)
        self._simulation.add_event(event_type(sites=site_ids, **keys))

    def change_forecast(self, site_id, profile, value, intervals):
        """The site's agent then requests a solve. The building follows its new set-points."""
        self._print_command(f"forecast of {site_id}: {profile} = {value:g} in intervals {intervals}")
        agent = self._simulation.agents[self.site_ids.index(site_id)]
        forecast = copy.deepcopy(agent.planner.forecast)
        forecast.columns[profile][list(intervals)] = value
        agent.controller.set_forecast(forecast, is_material=True)
        self._simulation.halts.insert(0, (0, 1))  # An agent acts only on a block.

    def halt_ledger(self, duration_minutes, at_round=0):
        """Finalize no block for that long: now, or once a solve has reached `at_round`."""
        self._print_command(
            f"halt for {duration_minutes:g} minutes" + f" at round {at_round}" * bool(at_round)
        )
        self._simulation.halts.append((at_round, round(duration_minutes * MINUTE_MS)))

    def delay_readings(self, site_id, duration_minutes=math.inf, is_lost=False):
        """The readings of that time arrive together at its end, or never if `is_lost`."""
        self._print_command(
            f"{'lose' if is_lost else 'delay'} readings of {site_id} for {duration_minutes:g} minutes"
        )
        key, end_minute = self.get_site_keys(site_id).meter.public_key, self.minute + duration_minutes
        delayed = []

        def intercept(entries):
            if self.minute < end_minute:
                delayed.extend(entry for entry in entries if entry.public_key == key and not is_lost)
                return [entry for entry in entries if entry.public_key != key]
            entries = delayed + entries
            delayed.clear()
            return entries

        self._simulation.interceptors.append(intercept)

    def distort_meter(self, site_id, duration_minutes=math.inf, draw_offset_kwh=0, clock_offset_minutes=0):
        """Add these errors to the register of drawn electricity and to the time of each reading."""
        errors = describe_keys(
            {"draw_offset_kwh": draw_offset_kwh, "clock_offset_minutes": clock_offset_minutes}
        )
        self._print_command(f"distort meter of {site_id} for {duration_minutes:g} minutes:{errors}")
        meter, end_minute = (
            self._simulation.physics.meters[self.site_ids.index(site_id)],
            self.minute + duration_minutes,
        )
        sign_reading = meter.sign_reading

        def sign_distorted_reading(time_ms, registers_wh, *_):
            if self.convert_to_minute(time_ms) < end_minute:
                time_ms += round(clock_offset_minutes * MINUTE_MS)
                registers_wh = (registers_wh[0] + round(1000 * draw_offset_kwh), *registers_wh[1:])
            return sign_reading(time_ms, registers_wh)

        meter.sign_reading = sign_distorted_reading

    def replace_bids(self, site_id, replace_bid, duration_minutes=math.inf):
        """Sign and send `replace_bid(bid)` instead of each Bid of the site's agent; nothing for None.

        The site requests no solves in that time, since a request would announce the change.
        """
        self._print_command(f"bids of {site_id}: {replace_bid.__name__}")
        key, end_minute = self.get_site_keys(site_id).bidding, self.minute + duration_minutes

        def replace_entry(entry):
            if entry.public_key != key.public_key or self.minute >= end_minute:
                return entry
            if not isinstance(entry.payload, Bid):
                return None if isinstance(entry.payload, SolveRequest) else entry
            bid = replace_bid(entry.payload)
            return bid and sign_entry(bid, key, self.genesis.fingerprint)

        self._simulation.interceptors.append(lambda entries: list(filter(None, map(replace_entry, entries))))

    def submit(self, payload, *keys):
        """Put `payload` into the next block, once for each of the signing `keys`."""
        self._print_command(f"submit {type(payload).__name__}")
        self._submit(payload, keys)

    def rule_on_case(self, case, verdict, site_id=None, penalty=0):
        self._print_command(
            f"ruling on case {case}: {verdict.name.lower()} {site_id or ''} penalty={penalty}"
        )
        site = None if site_id is None else self.site_ids.index(site_id)
        self._submit_as_owners(Ruling(0, case, verdict, site, round(penalty * MICROS_PER_CURRENCY)))

    def approve_change(self, change):
        self._print_command(f"approve {type(change).__name__}")
        self._submit_as_owners(ProposalApproval(0, Proposal(change, self.time_ms + DAY_MS)))

    def record_payments(self, **amounts):
        """Record these transfers to the district, by site id, and that no others have been made until now."""
        self._print_command(
            f"record payments{''.join(f' {key}={value:.2f}' for key, value in amounts.items())}"
        )
        payments = tuple(
            Payment(self.site_ids.index(site_id), round(amount * MICROS_PER_CURRENCY))
            for site_id, amount in amounts.items()
        )
        self._batch_number += 1
        self._submit_as_owners(PaymentBatch(0, self._batch_number, payments, self.time_ms))

    def _submit_as_owners(self, payload):
        self._sequence += 1
        keys = [validator.owner for validator in self.keys.validators[: SIGNER_COUNTS[type(payload)]]]
        self._submit(structs.replace(payload, sequence=self._sequence), keys)

    def _submit(self, payload, keys):
        for key in keys:
            self._simulation.submit(sign_entry(payload, key, self.genesis.fingerprint))

    def _print_command(self, text):
        self.lines.append(f"> {text}")

    def _record_block(self, block, transition):
        self.blocks.append(block)
        open_solve = transition.outcome.open_solve
        self._simulation.open_round = 0 if open_solve is None else open_solve.round
        if (
            transition.outcome.schedule
            and transition.outcome.schedule.corrected_interval
            and transition.documents
        ):
            self._simulation.change_time_ms = block.time_ms
        self.observe_block(block.time_ms, transition.outcome, transition.documents)


def describe_keys(keys):
    return "".join(f" {name}={value}" for name, value in keys.items())


def describe_site(site):
    devices = []
    for device in site.devices:
        required_names = [field.name for field in structs.fields(device) if field.required]
        devices.append(
            f"{device.type_name}({' '.join(str(getattr(device, name)) for name in required_names)})"
        )
    return f"{site.id}{f' on {site.feeder}' if site.feeder else ''}: {', '.join(devices)}"
