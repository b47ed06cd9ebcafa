"""The final bills of a district's settled intervals, without waiting for the end of their day."""

from collections import Counter
from copy import copy

from gridquorum.protocol.final_bills import Quality
from gridquorum.simulation.bills import project_open_days


class FinalDays:
    """What final runs have published. `bills` is by day and then by site, in dictionaries."""

    def __init__(self):
        self.summaries, self.bills, self.findings, self.exposures = [], [], [], []
        # The state's `History` after the last run.
        self.history = None
        self._day_bills = {}

    def add_output(self, output):
        self.findings += output.findings
        self._day_bills |= {bill.site: bill for bill in output.bills}
        if output.summary is not None:
            self.summaries.append(output.summary)
            self.exposures.append(output.exposure)
            self.bills.append(self._day_bills)
            self._day_bills = {}

    def copy(self):
        other = FinalDays()
        other.__dict__.update({name: copy(value) for name, value in vars(self).items()})
        return other

    def list_bills(self, site):
        return [bills[site] for bills in self.bills if site in bills]

    def sum_lines(self, site, *kinds):
        lines = (line for bill in self.list_bills(site) for line in bill.lines)
        return sum(line.amount_micros for line in lines if not kinds or line.kind in kinds)

    def sum_kinds(self, site):
        sums = Counter()
        for line in (line for bill in self.list_bills(site) for line in bill.lines):
            sums[line.kind] += line.amount_micros
        return sums

    def list_energies_wh(self, site, market=0):
        """By interval, without late energy."""
        return [value for bill in self.list_bills(site) for value in bill.energies[market].metered_wh]

    def list_qualities(self, site, market=0):
        return [Quality(value) for bill in self.list_bills(site) for value in bill.energies[market].qualities]

    def sum_energy_wh(self, site, market=0):
        late_wh = sum(bill.energies[market].late_wh for bill in self.list_bills(site))
        return sum(self.list_energies_wh(site, market)) + late_wh


def finalize_days(state, published=None):
    """Run every open day of a copy of `state`, as if the last one ended now and no further reading came.

    The result begins with `published`, which has the outputs of the steps that `state` has done.
    """
    result = published.copy() if published else FinalDays()
    result.history = state.settlement.days.history
    for days, output in project_open_days(state):
        result.add_output(output)
        result.history = days.history
    return result
