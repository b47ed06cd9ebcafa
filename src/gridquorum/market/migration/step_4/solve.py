"""The schedule in force, and what the next solve starts from. No solve is open at an upgrade."""

from gridquorum.market.core.schedule import Schedule
from gridquorum.market.migration import layout_4
from gridquorum.market.migration.copying import Fields, copy_record
from gridquorum.market.solve.repeats import MAX_GAP_PERCENT, Repeat
from gridquorum.market.solve.site_tracker import MissingSite


def migrate_state_fields(old: layout_4.State) -> Fields:
    return {
        "schedule": old.schedule and copy_record(old.schedule, Schedule),
        # The accuracy of its search is unknown.
        "repeat": copy_record(
            old.repeat,
            Repeat,
            gap_percent=MAX_GAP_PERCENT,
            min_gap_percent=None,
            has_progressed=False,
            has_timed_out=False,
        ),
        "site_latencies_ms": {},
        "missing_sites": {
            site: copy_record(item, MissingSite, prices=None, first_interval=0)
            for site, item in old.missing_sites.items()
        },
    }
