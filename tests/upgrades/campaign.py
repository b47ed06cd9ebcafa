"""Follows docs/upgrades.md with every kind of service, under faults, and checks that nothing is lost.

`python -m tests.upgrades.campaign DIRECTORY --seed 1 --faults 10` adds random kills and pauses to each phase.
"""

import argparse
import csv
import json
import random
import subprocess
import time
from decimal import Decimal
from pathlib import Path

from gridquorum.protocol.bills import MICROS_PER_CURRENCY, Bill
from gridquorum.protocol.encoding import decode
from gridquorum.protocol.entries import parse_entry
from gridquorum.protocol.final_bills import FinalBill
from gridquorum.protocol.outcome import DocumentKind, ScheduleRow, ScheduleSummary
from gridquorum.protocol.payloads import Reading
from gridquorum.protocol.rules import RULES_VERSION
from gridquorum.protocol.units import DAY_MS, ELECTRICITY, HORIZON, INTERVAL_MS, MINUTE_MS
from tests.deployment import founders
from tests.deployment.processes import wait_until
from tests.upgrades import installations
from tests.upgrades.district import SITE_KW, LiveDistrict
from tests.upgrades.machines import Machine, SharedClock

SITE_COUNT, VALIDATOR_COUNT = 3, 4
# These keep the earlier release, or stay down, until the others have billed under the later one.
LATE_NAMES = ("validator-3", "agent-site-2", "meter-site-1")
# This site's meter has no service. Its agent forwards what `meter sign` prints.
FORWARDING_SITE = "site-2"
# Each member draws more than it plans, so that every bill depends on its readings.
POWER_KW = {"site-1": SITE_KW + 4, "site-2": SITE_KW + 8}
POWER_KW |= {"check": sum(POWER_KW.values()), "grid": -sum(POWER_KW.values())}
RECEIPTS = {"site-1": Decimal("125.40"), "site-2": Decimal("60.25")}


def format_time(time_ms):
    return founders.format_time(time_ms // 1000)


class Campaign:
    def __init__(self, district, earlier, later, seed=0, fault_count=0, log=lambda text: None):
        self.district, self.root, self.earlier, self.later = district, district.root, earlier, later
        self._random, self._fault_count, self._log = random.Random(seed), fault_count, log
        self.clock = SharedClock(self.root / "clock", (earlier, later))
        self.machines, self._auditor = {}, self.root / "auditor/auditor.toml"
        # What the parties held under the earlier release.
        self._queued_digests, self._header_digests, self._old_statements = set(), set(), {}

    def run(self):
        for step in (
            self.start_earlier_release,
            self.record_earlier_results,
            self.approve_upgrade,
            self.switch_during_halt,
            self.switch_late_machines,
            self.finish_first_day,
            self.check_readings,
            self.check_money,
            self.check_audits,
        ):
            step()
            self._check_services()
            self._log(step.__name__)

    def start_earlier_release(self):
        district = self.district
        district.found(self.earlier, "min_solve_spacing_ms = 500\n", has_feeder=True)
        self._start_ms = district.genesis.first_interval * INTERVAL_MS
        self.clock.set_time(self._start_ms - 10 * MINUTE_MS)
        self._add_machines()
        for machine in self.machines.values():
            machine.restart()
        self._wait_for_all_bids()
        for _ in range(2):
            self._run_interval()
        self._wait_for_bills()

    def record_earlier_results(self):
        """The second batch of payments still lacks a signature."""
        for owner in (0, 1):
            output = self._record_payment(self.earlier, 1, "site-1", owner)
        assert "has taken effect" in output
        self._record_payment(self.earlier, 2, "site-2", 0)
        self._run_interval()
        self._wait_for_bills()
        for name in self.district.site_names:
            self._old_statements[name] = self._read_statement(self.earlier, name)
        self.district.run(self.earlier, "read", "prices", self._auditor, "--proof-file", self.root / "proof")
        until = format_time(self._start_ms + 2 * DAY_MS)
        override = {"device": "battery", "controls_kw": {"charge_kw": 0, "discharge_kw": 0}, "until": until}
        self._send_input("site-1", "override.json", json.dumps(override))
        wait_until(lambda: self._read_set_points("site-1", "battery")[0]["source"] == "override")

    def approve_upgrade(self):
        """Validator 3 is down and unprepared. Site 2's agent is down, so its last bills are estimates."""
        district, proposal = self.district, self.root / "upgrade.proposal"
        self.machines["validator-3"].disable()
        self.machines[f"agent-{FORWARDING_SITE}"].disable()
        for index in range(3):
            link = self.machines[f"validator-{index}"].link
            district.run(self.later, "validator", "upgrade", district.get_config(index), "--from", link)
        start = format_time(self._get_boundary_ms(2) + 5 * MINUTE_MS)
        options = ("--release", self.later, "--start", start, "--output", proposal)
        district.run(self.earlier, "member", "propose", "upgrade", self._auditor, *options)
        for index in range(3):
            key = district.get_config(index).with_name("owner.key")
            district.run(self.earlier, "member", "approve", self._auditor, proposal, "--key", key, "--yes")
        for _ in range(2):
            self._run_interval()
        self._skip_to(self._get_boundary_ms(0) + 5 * MINUTE_MS)
        self._wait_for_tip(lambda tip: tip.outcome.handover or tip.rules_version == RULES_VERSION, 1)

    def switch_during_halt(self):
        """Validator 1 crashes as it finalizes the upgrade, which leaves no quorum for an interval."""
        self.machines["validator-1"].disable()
        self._header_digests.update(
            self._wait_for_tip(bool, index).digest for index in range(VALIDATOR_COUNT)
        )
        self.machines[f"agent-{FORWARDING_SITE}"].restart()
        self._inject_faults()
        self._skip_to(self._get_boundary_ms(1))
        self._skip_to(self._get_boundary_ms(0) + 5 * MINUTE_MS)
        wait_until(lambda: self._list_current_set_points("grid", "grid"))
        expected = self._list_current_set_points("grid", "grid")
        assert expected[0]["source"] == "schedule"
        for name in self.machines:
            if name not in (*LATE_NAMES, "validator-1"):
                self._switch_machine(name)
        for name in ("grid", "site-1"):
            wait_until(lambda name=name: self._read_set_points(name, "grid" if name == "grid" else "battery"))
        assert self._list_current_set_points("grid", "grid") == expected
        assert self._read_set_points("site-1", "battery")[0]["source"] == "override"
        self._switch_machine("validator-1")
        self.machines["validator-0"].pause(1)
        height = self._wait_for_tip(lambda tip: tip.rules_version == RULES_VERSION).context.height
        self._inject_faults()
        for _ in range(2):
            self._run_interval()
        self._wait_for_tip(lambda tip: tip.outcome.bills.height > height)

    def switch_late_machines(self):
        for name in LATE_NAMES:
            self._switch_machine(name)
        assert "has taken effect" in self._record_payment(self.later, 2, "site-2", 1)
        self._inject_faults()
        self._wait_for_tip(lambda tip: tip.rules_version == RULES_VERSION, 3)
        self._wait_for_queues()
        self._run_interval()
        self._wait_for_all_bids()

    def finish_first_day(self):
        """The validator that was late is needed for a quorum."""
        self.machines["validator-2"].disable()
        for time_ms in (DAY_MS, DAY_MS + 9 * INTERVAL_MS):
            self._skip_to(self._start_ms + time_ms)
            self._wait_for_bills()
        self._wait_for_tip(lambda tip: tip.outcome.final_day)
        self.machines["validator-2"].restart()
        self._run_interval()
        self._wait_for_bills()
        self._wait_for_queues()

    def check_readings(self):
        """Each reading that a queue has held is on the ledger, none was refused, and no meter is accused."""
        accepted, refused = {}, {}
        for block in (stored.block for stored in self.district.wait_for_blocks(0)):
            reasons = {item.entry_index: item.reason for item in block.header.outcome.rejections}
            for index, entry in enumerate(block.entries):
                if isinstance(entry.payload, Reading):
                    (refused if index in reasons else accepted)[entry.digest] = reasons.get(index, entry)
            assert {flag.rule for flag in block.header.outcome.flags} <= {"meter_silent"}
        assert {digest: reason for digest, reason in refused.items() if digest not in accepted} == {}
        assert len(self._queued_digests) >= 2 * len(POWER_KW)
        assert self._queued_digests <= accepted.keys()

    def check_money(self):
        bills, final_bills = [[] for _ in range(SITE_COUNT)], {}
        for stored in self.district.wait_for_blocks(0):
            for kind, leaves in zip(
                stored.block.header.outcome.document_kinds, stored.documents, strict=True
            ):
                if kind == DocumentKind.BILLS:
                    for site, leaf in enumerate(leaves[1:]):
                        bills[site].append((stored.block.header.rules_version, decode(leaf, Bill)))
                elif kind == DocumentKind.FINAL_BILLS:
                    final_bills |= {bill.site: bill for bill in (decode(leaf, FinalBill) for leaf in leaves)}
        first_interval, final_total_micros = self.district.genesis.first_interval, 0
        for card, site_bills, final in zip(
            self.district.genesis.sites, bills, final_bills.values(), strict=True
        ):
            name, last = card.site_id, site_bills[-1][1]
            assert [bill.interval for _, bill in site_bills] == list(range(first_interval, last.interval + 1))
            old = [bill for version, bill in site_bills if version < RULES_VERSION]
            # The earlier release's provisional bills belong to the same day.
            assert final.first_interval == first_interval <= old[-1].interval
            assert any(bill.is_estimated for bill in old) or name != FORWARDING_SITE

            energy = final.energies[ELECTRICITY]
            assert (sum(energy.metered_wh), energy.late_wh) == (24_000 * POWER_KW[name], 0)

            final_micros = final.total_micros
            final_total_micros += final_micros
            open_bills = (bill for _, bill in site_bills[HORIZON:])
            total_micros = final_micros + sum(bill.total_micros for bill in open_bills)
            assert last.account.uninvoiced_micros == total_micros
            paid_micros = RECEIPTS.get(name, 0) * MICROS_PER_CURRENCY
            assert last.deposit_micros == old[0].deposit_micros + paid_micros

            rows = self._read_statement(self.later, name)
            assert sum(Decimal(row["amount"] or 0) for row in rows) * MICROS_PER_CURRENCY == total_micros
            keys = ("interval_start", "line", "market", "amount")
            old_rows = self._old_statements[name]
            assert 0 < len(old_rows) < len(rows)
            # The final run charges the deviations again, and keeps the trades.
            old_trades, trades = (
                [[row[key] for key in keys] for row in items if row["line"] == "trade"]
                for items in (old_rows, (row for row in rows if row["status"] == "final"))
            )
            assert trades[: len(old_trades)] == old_trades != []
        # Only the rounding of the shares stays in the district's accounts.
        assert abs(final_total_micros) < 1000, final_total_micros
        (served,) = wait_until(
            lambda: (self.machines["gateway"].request_json("/v1/site") or {}).get("final_bills")
        )
        assert Decimal(served["total"]) * MICROS_PER_CURRENCY == final_bills[1].total_micros

    def check_audits(self):
        district, height = self.district, self._wait_for_tip(bool).context.height
        headers = [stored.block.header for stored in district.wait_for_blocks(0)]
        assert self._header_digests <= {header.digest for header in headers}
        for index in range(VALIDATOR_COUNT):
            self._wait_for_tip(lambda tip: tip.context.height >= height, index)
            district.wait_for_blocks(index)
            district.run(self.later, "validator", "status", district.get_config(index), "--wait", 60)
        options = [f"--compare={district.get_config(index).with_name('data')}" for index in range(3)]
        options += [
            "--compare",
            self.root / "proof",
            "--min-height",
            height,
            "--earlier-release",
            self.earlier,
        ]
        data = district.get_config(3).with_name("data")
        output = district.run(self.later, "audit", data, *district.trust_options, "--jobs", 1, *options)
        assert "OK: whole and right" in output and "needs rules" not in output

    def _add_machines(self):
        def add_machine(name, *arguments, **options):
            self.machines[name] = Machine(self.root, name, self.earlier, arguments, **options)
            self.district.callback(self.machines[name].kill)

        for index in range(VALIDATOR_COUNT):
            add_machine(f"validator-{index}", "validator", "run", self.district.get_config(index))
        for name in self.district.site_names:
            add_machine(f"agent-{name}", "site", "run", self.root / name / "site.toml")
        for name in POWER_KW.keys() - {FORWARDING_SITE}:
            config, (port,) = self.root / name / "meter.toml", founders.find_free_ports(1)
            config.write_text(f'genesis = "../genesis.json"\nkey = "meter.key"\nhttp.port = {port}\n')
            token_path = config.with_name("http.token")
            add_machine(f"meter-{name}", "meter", "run", config, port=port, token_path=token_path)
        config, (port,) = self.root / "site-1/site.toml", founders.find_free_ports(1)
        token_path = config.with_name("gateway.token")
        add_machine("gateway", "serve", config, "--port", port, port=port, token_path=token_path)

    def _switch_machine(self, name):
        machine = self.machines[name]
        machine.disable()
        kind, _, party = name.partition("-")
        if kind in ("agent", "meter"):
            paths = (self.root / party).glob(
                "readings/[0-9]*" if kind == "meter" else "state/readings/[0-9]*"
            )
            self._queued_digests.update(parse_entry(path.read_bytes()).digest for path in paths)
        if kind == "agent":
            (self.root / party / "files/set-points.json").unlink()
        machine.switch_link(self.later)
        machine.restart()

    def _inject_faults(self):
        for _ in range(self._fault_count):
            self._check_services()
            machine = self._random.choice([item for item in self.machines.values() if item.is_enabled])
            if self._random.random() < 0.7:
                machine.restart()
            else:
                machine.pause(self._random.uniform(0.2, 3))
            time.sleep(self._random.uniform(0, 1.5))

    def _check_services(self):
        for machine in self.machines.values():
            assert machine.is_running or not machine.is_enabled, machine.log_path.read_text()[-2000:]
            assert "Traceback" not in machine.log_path.read_text(), machine.log_path

    def _get_interval(self):
        return self.clock.get_time_ms() // INTERVAL_MS

    def _get_boundary_ms(self, count):
        """The start of the interval that is `count` after the current one."""
        return (self._get_interval() + count) * INTERVAL_MS

    def _run_interval(self):
        self._skip_to(self._get_boundary_ms(1))
        first_interval = self._get_interval() + 1
        self._wait_for_schedule(lambda summary, rows: summary.first_interval >= first_interval)

    def _skip_to(self, time_ms):
        """Every meter samples its registers at that time."""
        meters = {name: self.machines.get(f"meter-{name}") for name in POWER_KW}
        for meter in filter(None, meters.values()):
            wait_until(lambda meter=meter: meter.request_json("/status"))
        self.clock.set_time(time_ms)
        for name, meter in meters.items():
            energy_wh = POWER_KW[name] * (time_ms - self._start_ms) // 3600
            sample = {
                "electricity_drawn_wh": max(energy_wh, 0),
                "electricity_supplied_wh": max(-energy_wh, 0),
                "heat_drawn_wh": 0,
                "heat_supplied_wh": 0,
                "time": format_time(time_ms),
            }
            if meter:
                assert meter.request_json("/registers", sample), meter.log_path
            else:
                signed = name, [f"--{key.replace('_', '-')}={value}" for key, value in sample.items()]
        name, options = signed
        link, config = self.machines[f"agent-{name}"].link, self.root / name / "meter.toml"
        self._send_input(
            name, f"reading-{time_ms}", self._read_stdout(link, "meter", "sign", config, *options)
        )

    def _send_input(self, site_name, file_name, text):
        (path := self.root / site_name / "input.tmp").write_text(text)
        path.rename(self.root / site_name / "files/inbox" / file_name)

    def _record_payment(self, installation, number, site_name, owner):
        key = self.district.get_config(owner).with_name("owner.key")
        options = ("--key", key, "--number", number, "--received", f"{site_name}={RECEIPTS[site_name]}")
        return self.district.run(installation, "payment", self._auditor, *options)

    def _read_stdout(self, installation, *arguments):
        command = [installation / "bin/python", "-I", "-m", "gridquorum", *arguments]
        result = subprocess.run(command, capture_output=True, text=True)
        assert result.returncode == 0, result.stderr
        return result.stdout

    def _read_statement(self, installation, site_name):
        text = self._read_stdout(installation, "statement", self.root / site_name / "site.toml")
        return list(csv.DictReader(text.splitlines()))

    def _read_set_points(self, site_name, device):
        path = self.root / site_name / "files/set-points.json"
        return json.loads(path.read_text())["devices"][device] if path.exists() else []

    def _list_current_set_points(self, site_name, device):
        """Empty until the agent has noticed the current interval."""
        items = self._read_set_points(site_name, device)
        return items if items and items[0]["start"] == format_time(self._get_boundary_ms(0)) else []

    def _wait_for_tip(self, is_expected, validator=0):
        return wait_until(lambda: (tip := self.district.read_tip(validator)) and is_expected(tip) and tip)

    def _wait_for_bills(self):
        interval = self._get_interval() - 1
        self._wait_for_tip(lambda tip: tip.outcome.bills and tip.outcome.bills.interval >= interval)

    def _wait_for_schedule(self, is_expected):
        def has_schedule(tip):
            if not tip.outcome.schedule or tip.outcome.open_solve:
                return False
            (stored,) = self.district.wait_for_blocks(0, tip.outcome.schedule.height, 1)
            summary, *rows = stored.documents[0]
            return is_expected(decode(summary, ScheduleSummary), [decode(row, ScheduleRow) for row in rows])

        self._wait_for_tip(has_schedule)

    def _wait_for_all_bids(self):
        self._wait_for_schedule(lambda summary, rows: not any(row.is_held for row in rows))

    def _wait_for_queues(self):
        patterns = ("*/readings/[0-9]*", "*/state/readings/[0-9]*", "*/files/inbox/reading*")
        wait_until(lambda: not any(any(self.root.glob(pattern)) for pattern in patterns))


def run_campaign(root, earlier=None, later=None, **options):
    earlier = earlier or installations.install_release(installations.PREVIOUS_RELEASE, root / "earlier")
    later = later or installations.install_checkout(root / "later")
    (root / "district").mkdir()
    with LiveDistrict(root / "district", SITE_COUNT, VALIDATOR_COUNT, agent_process_count=0) as district:
        Campaign(district, earlier, later, **options).run()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--faults", type=int, default=10)
    for name in ("earlier", "later"):
        parser.add_argument(
            f"--{name}", type=Path, help="A throw-away environment, whose clock this changes."
        )
    arguments, start_s = parser.parse_args(), time.monotonic()
    arguments.directory.mkdir(parents=True)
    run_campaign(
        arguments.directory.absolute(),
        arguments.earlier,
        arguments.later,
        seed=arguments.seed,
        fault_count=arguments.faults,
        log=lambda text: print(f"{time.monotonic() - start_s:5.0f} s: {text}", flush=True),
    )


if __name__ == "__main__":
    main()
