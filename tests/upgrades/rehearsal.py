"""Takes a running district from an earlier release to this one, and on to an invented next one.

In both upgrades the last validator is down, and validator 1 is killed midway. Run it at full size as
`python -m tests.upgrades.rehearsal DIRECTORY --sites 400 --validators 31 --release 0.3.0`.
"""

import argparse
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from pathlib import Path

from gridquorum.protocol.encoding import decode
from gridquorum.protocol.outcome import ScheduleRow
from gridquorum.protocol.rules import RELEASE_BY_RULES_VERSION, RULES_VERSION
from gridquorum.protocol.votes import compute_max_faulty
from tests.deployment.processes import wait_until
from tests.upgrades import installations
from tests.upgrades.district import LiveDistrict

KILLED = 1
MAX_AGENT_PROCESS_COUNT = 16


class Rehearsal:
    def __init__(self, root, district, release, log=lambda text: None):
        self.district, self._release, self._log = district, release, log
        self.first = installations.install_release(release, root / "first")
        self.current = installations.install_checkout(root / "current")
        self.next = installations.install_next_release(root / "next")
        self.down = len(district.validators) - 1
        self.running = range(self.down)
        # Of the headers that validators had finalized before an upgrade.
        self._finalized_digests = set()

    def found_district(self, meter_period_s, min_round_count):
        district = self.district
        district.found(self.first, f"min_solve_spacing_ms = 500\nmin_round_count = {min_round_count}\n")
        if self._release != "0.1.0":
            district.confirm_meter_clocks(self.first)
        for index in range(len(district.validators)):
            district.start_validator(index, self.first)
        district.restart_agents(self.first)
        district.start_meters(meter_period_s)
        self._wait_for_schedule_of_all_sites(0)
        self._wait_for_bills()
        self._log(f"release {self._release} has published a schedule and bills")

    def upgrade_to_current_release(self):
        if self._release == "0.1.0":
            self._upgrade_by_restart()
        else:
            self._upgrade_by_approval(
                self.first, self.current, RULES_VERSION, RELEASE_BY_RULES_VERSION[RULES_VERSION]
            )

    def upgrade_to_next_release(self):
        self._upgrade_by_approval(self.current, self.next, RULES_VERSION + 1, installations.NEXT_RELEASE)

    def _upgrade_by_restart(self):
        district = self.district
        self._stop_down_validator()
        self._prepare(self.running, self.current, self.first)
        self._switch_and_return()
        self._stop_during_solve()
        self._record_tips()
        self._log("all validators of release 0.1.0 have stopped")
        for index in self.running:
            district.start_validator(index, self.current)
        self._kill_midway("starts at height", 2, self.current)
        # Repeating the preparation changes nothing.
        self._prepare([0], self.current, self.first)
        self._finish_upgrade(self.current, RULES_VERSION, self.current)

    def _upgrade_by_approval(self, earlier, later, rules_version, release):
        """Validator 0 is prepared only after it has stopped, and so is the one that is down."""
        district, proposal = self.district, self.district.root / f"{release}.proposal"
        config = district.root / "auditor/auditor.toml"
        self._stop_down_validator()
        self._prepare(self.running[1:], later, earlier)
        district.run(
            earlier, "member", "propose", "upgrade", config, "--release", later, "--output", proposal
        )
        quorum = len(district.validators) - compute_max_faulty(len(district.validators))
        keys = [district.get_config(index).with_name("owner.key") for index in range(quorum)]
        with ThreadPoolExecutor(4) as pool:
            list(
                pool.map(
                    lambda key: district.run(
                        earlier, "member", "approve", config, proposal, "--key", key, "--yes"
                    ),
                    keys,
                )
            )
        self._wait_for_tip(lambda tip: tip.outcome.handover)
        self._record_tips()
        # It is restarted as its unit would: with the release that the unit names.
        self._kill_midway(f"starting release {release}", 1, earlier)
        status = district.run(earlier, "validator", "status", district.get_config(0), exit_code=1)
        assert f"upgrade_needed: the district upgraded to release '{release}'" in status
        self._prepare([0, self.down], later, earlier)
        self._finish_upgrade(later, rules_version, earlier)

    def check_ledger(self, installation, earlier_installations, validators):
        """Return the pause of the ledger at each upgrade, in seconds."""
        district = self.district
        height = self._wait_for_tip(bool).context.height
        # `statement` and `read` below may ask any validator.
        for index in range(len(district.validators)):
            self._wait_for_tip(lambda tip: tip.context.height >= height, index)
        for index in validators:
            wait_until(
                lambda index=index: len(blocks := district.read_blocks(index)) >= height and all(blocks)
            )
            options = [f"--earlier-release={path}" for path in earlier_installations if index == self.down]
            data = district.get_config(index).with_name("data")
            output = district.run(
                installation,
                "audit",
                data,
                *district.trust_options,
                "--jobs",
                4,
                "--min-height",
                height,
                *options,
            )
            assert "OK: whole and right" in output
            assert (f"(release {self._release}); see --earlier-release" in output) == (not options)
            assert ("needs rules version" in output) == (not options)
            (stored,), (expected,) = (district.wait_for_blocks(item, height, 1) for item in (index, 0))
            assert stored.block == expected.block
        headers = [stored.block.header for stored in district.wait_for_blocks(0)]
        assert self._finalized_digests <= {header.digest for header in headers}
        intervals = list(
            dict.fromkeys(header.outcome.bills.interval for header in headers if header.outcome.bills)
        )
        assert intervals == list(range(district.genesis.first_interval, intervals[-1] + 1))
        site = district.root / district.site_names[1]
        output = district.run(installation, "statement", site / "site.toml")
        assert f": {len(intervals)} intervals" in output or f": {len(intervals) + 1} intervals" in output
        assert "proved but not recomputed" in output
        schedule_height = next(
            header.outcome.schedule.height for header in headers if header.outcome.schedule
        )
        output = district.run(
            installation, "read", "schedule", site / "site.toml", "--height", schedule_height
        )
        assert f"release {self._release}" in output
        return [
            (child.context.time_ms - parent.context.time_ms) / 1000
            for parent, child in pairwise(headers)
            if parent.rules_version != child.rules_version
        ]

    def check_readings(self):
        """Every reading that a meter signed was accepted."""
        district, height = self.district, 0
        district.stop_meters()
        missing_digests = set(district.reading_digests)

        def count_missing():
            nonlocal height
            for block in (stored.block for stored in district.wait_for_blocks(0, height + 1)):
                rejected = {item.entry_index for item in block.header.outcome.rejections}
                missing_digests.difference_update(
                    entry.digest for index, entry in enumerate(block.entries) if index not in rejected
                )
                height += 1
            return len(missing_digests)

        wait_until(lambda: not count_missing())
        return len(district.reading_digests)

    def _stop_down_validator(self):
        self.district.validators[self.down].kill()

    def _prepare(self, validators, installation, earlier):
        def prepare(index):
            self.district.run(
                installation, "validator", "upgrade", self.district.get_config(index), "--from", earlier
            )

        with ThreadPoolExecutor(4) as pool:
            list(pool.map(prepare, validators))

    def _switch_and_return(self):
        """Validator 0 switches alone, and goes back."""
        district, process = self.district, self.district.validators[0]
        process.kill()
        district.start_validator(0, self.current)
        wait_until(lambda: "peers_not_upgraded" in process.log_path.read_text())
        process.kill()
        height = self._wait_for_tip(bool, KILLED).context.height
        district.start_validator(0, self.first)
        self._wait_for_tip(lambda tip: tip.context.height > height)

    def _stop_during_solve(self):
        district = self.district
        district.request_solve()
        self._wait_for_tip(lambda tip: tip.outcome.open_solve and tip.outcome.open_solve.round > 3)
        for index in self.running:
            (district.validators[index].kill if index % 2 else district.validators[index].terminate)()
        for index in self.running:
            district.validators[index].wait()

    def _kill_midway(self, log_text, count, installation):
        process = self.district.validators[KILLED]
        wait_until(lambda: process.log_path.read_text().count(log_text) >= count)
        process.kill()
        self.district.start_validator(KILLED, installation)

    def _finish_upgrade(self, installation, rules_version, down_installation):
        district = self.district
        first = self._wait_for_tip(lambda tip: tip.rules_version == rules_version)
        self._log(f"rules version {rules_version} is in force")
        # The agents of the earlier release still follow their schedules, and queue the readings.
        assert all(process.is_running for process in district.agents)
        district.restart_agents(installation)
        self._wait_for_bills()
        self._wait_for_schedule_of_all_sites(first.context.height)
        self._log("all sites have bid, and the next bills are there")
        district.start_validator(self.down, down_installation)
        self._wait_for_tip(lambda tip: tip.rules_version == rules_version, self.down)

    def _wait_for_schedule_of_all_sites(self, min_height):
        def has_all_bids(tip):
            if (
                tip.outcome.schedule is None
                or tip.outcome.schedule.height <= min_height
                or tip.outcome.open_solve
            ):
                return False
            (stored,) = district.wait_for_blocks(0, tip.outcome.schedule.height, 1)
            return not any(decode(leaf, ScheduleRow).is_held for leaf in stored.documents[0][1:])

        district = self.district
        wait_until(
            lambda: all(
                district.read_status(name).get("height", 0) > min_height for name in district.site_names
            )
        )
        district.request_solve()
        self._wait_for_tip(has_all_bids)

    def _wait_for_bills(self):
        interval = self.district.end_metered_interval()
        self._wait_for_tip(lambda tip: tip.outcome.bills and tip.outcome.bills.interval >= interval)

    def _wait_for_tip(self, is_expected, validator=0):
        return wait_until(lambda: (tip := self.district.read_tip(validator)) and is_expected(tip) and tip)

    def _record_tips(self):
        self._finalized_digests.update(self._wait_for_tip(bool, index).digest for index in self.running)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--sites", type=int, default=400)
    parser.add_argument("--validators", type=int, default=31)
    parser.add_argument("--meter-period-s", type=float, default=10)
    parser.add_argument(
        "--release",
        choices=installations.DIRECTLY_UPGRADABLE_RELEASES,
        default=installations.PREVIOUS_RELEASE,
    )
    arguments, start_s = parser.parse_args(), time.monotonic()

    def log(text):
        print(f"{time.monotonic() - start_s:5.0f} s: {text}", flush=True)

    root = arguments.directory.absolute()
    (root / "district").mkdir(parents=True)
    agent_process_count = min(arguments.sites, MAX_AGENT_PROCESS_COUNT)
    with LiveDistrict(
        root / "district", arguments.sites, arguments.validators, agent_process_count
    ) as district:
        rehearsal = Rehearsal(root, district, arguments.release, log)
        rehearsal.found_district(arguments.meter_period_s, min_round_count=10)
        rehearsal.upgrade_to_current_release()
        log(f"all {rehearsal.check_readings():,} readings were accepted")
        pauses_s = rehearsal.check_ledger(rehearsal.current, [rehearsal.first], [rehearsal.down])
        log(f"the audit passes; the ledger paused for {pauses_s[0]:.1f} s")


if __name__ == "__main__":
    main()
