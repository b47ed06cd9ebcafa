"""Runs the flooder beside a campaign, with another kind of traffic for each solve."""

import subprocess
import sys
from pathlib import Path

import msgspec

from gridquorum.simulation.progress import PrintingListener
from tests.promises.flooder import RESET_COMMAND, Setup, has_effect

FLOODING_SITE_COUNT = 40


class FloodingListener(PrintingListener):
    def __init__(self, kinds_by_solve, flooding_validators):
        # The messages sent and the connections refused, by kind.
        self.counts = {}
        self._kinds_by_solve, self._flooding_validators = kinds_by_solve, flooding_validators
        self._kind, self._process = "", None
        self._last_opened_solve = None

    def handle_district(self, district):
        if not self._kinds_by_solve:
            return
        self._process = subprocess.Popen(
            [sys.executable, "-m", "tests.promises.flooder"],
            cwd=Path(__file__).parents[2],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        seeds = {index: district.keys.validators[index].signing.seed for index in self._flooding_validators}
        setup = Setup(
            district.genesis, [site.owner.seed for site in district.keys.sites[:FLOODING_SITE_COUNT]], seeds
        )
        print(msgspec.json.encode(setup).decode(), file=self._process.stdin)

    def handle_header(self, header):
        """Each kind lasts from the end of the previous solve until the end of its own.

        A solve can be shorter than a flood's start-up, so the launcher blocks until the flood has effect.
        The counts restart when the solve opens.
        """
        opened, end = header.outcome.open_solve, header.outcome.solve_end
        if self._kind and opened and opened.solve != self._last_opened_solve:
            self._last_opened_solve = opened.solve
            print(RESET_COMMAND, file=self._process.stdin, flush=True)
        kind = self._kinds_by_solve.get(end.solve + 1, "") if end else self._kind
        if kind != self._kind:
            print(kind, file=self._process.stdin, flush=True)
            sent_count, refused_count = map(int, self._process.stdout.readline().split())
            if self._kind:
                self.counts[self._kind] = (sent_count, refused_count)
                self.handle_message(
                    f"{self._kind}: {sent_count:,} messages, {refused_count:,} connections refused"
                )
            self._kind = kind

    def list_problems(self):
        problems = []
        for kind in self._kinds_by_solve.values():
            sent_count, refused_count = self.counts.get(kind, (0, 0))
            if not has_effect(kind, sent_count, refused_count):
                problems.append(
                    f"the flood {kind} sent {sent_count} messages and had {refused_count} connections refused"
                )
        return problems

    def close(self):
        if self._process:
            self._process.kill()
            self._process.communicate()
