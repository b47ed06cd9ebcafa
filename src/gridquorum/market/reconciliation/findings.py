"""What the gap tests report: a balance of meters that leaves energy unexplained, and its suspects."""

from typing import Final, NamedTuple

from gridquorum.protocol.outcome import Flag

RULE_FEEDER_GAP: Final = "feeder_gap"
RULE_DISTRICT_GAP: Final = "district_gap"
RULE_FALSE_METER: Final = "false_meter"
GAP_RULES: Final = RULE_FEEDER_GAP, RULE_DISTRICT_GAP, RULE_FALSE_METER


class Finding(NamedTuple):
    flag: Flag
    # The sites that may have caused a gap whose flag names none.
    suspects: tuple[int, ...] = ()
    # Those of them whose own readings do not match the gap.
    unmatched_suspects: tuple[int, ...] = ()

    def update_suspects(
        self, sites: tuple[int, ...], unmatched_sites: tuple[int, ...]
    ) -> tuple[tuple[int, ...], tuple[int, ...]]:
        """Return a case's suspects and its unmatched ones, which were the arguments before this finding.

        No suspect is removed, because a thief with a bypass can choose what its meter shows.
        """
        if not self.suspects:
            return sites, unmatched_sites
        all_sites, matched = {*sites, *self.suspects}, set(self.suspects).difference(self.unmatched_suspects)
        return tuple(sorted(all_sites)), tuple(sorted(all_sites - matched))
