"""The ledger as it was read after the run, against which everything that clients saw is compared."""

import math
from dataclasses import dataclass

import numpy as np
from msgspec.msgpack import decode

from tests.promises.checker import wire


def isolate_column(values, column):
    """Return a vector that has this column of `values` first, and then zeros."""
    return values[:, [column]] * (np.arange(wire.HORIZON) == 0)


@dataclass
class Block:
    header: wire.Header
    batches: list
    entries: list
    entry_digests: list

    def list_accepted_entries(self):
        return [entry for index, entry in enumerate(self.entries) if index not in self.header.rejections]


@dataclass
class Solve:
    number: int
    first_interval: int
    shift: bytes
    first_height: int
    # The first height of the infeasible solve whose deadline a retry shares, or else `first_height`.
    deadline_height: int
    trigger: int
    target_time_ms: int
    # None while the solve is open.
    last_height: int | None = None
    round_count: int = 0
    failure_cause: int | None = None
    # Whether it planned only its first interval, and amended the schedule in force.
    is_amendment: bool = False
    # Of a failed solve: the interval that its failure names, and whether its last block opens a retry.
    failure_interval: int | None = None
    is_retried: bool = False
    # The block that has last revised its terms, among them `shift`, and the first round with those terms.
    revision_height: int | None = None
    revision_round: int = 1
    # The blocks that have advanced `target_time_ms`.
    drift_heights: tuple = ()

    @property
    def is_correction(self):
        return self.trigger == wire.CORRECTION

    @property
    def terms_height(self):
        return self.revision_height or self.first_height

    @property
    def is_published(self):
        return self.last_height is not None and self.failure_cause is None


class Ledger:
    """Holds only what a quorum's signatures prove, from height 1 without a gap."""

    def __init__(self, district, reads, verdict):
        # By height, by number, and the leaves by their root.
        self.blocks, self.solves, self.schedules = {}, {}, {}
        for read in reads:
            if read.is_final and read.accepted_digest is not None:
                self._add_read(district, read, verdict)
        # By case: the site, the height of its flag, and the height of the ruling.
        self._quarantines = {}
        for block in self.blocks.values():
            self._follow_solves(block.header)
            self._follow_quarantines(block.header)
        for solve in self.solves.values():
            if solve.is_published and (leaves := self.get_schedule_leaves(solve.last_height)):
                solve.is_amendment = decode(leaves[0])[7] is not None

    def get_header(self, height):
        return self.blocks[height].header if height in self.blocks else None

    def get_schedule_leaves(self, height):
        """Of the schedule in force at `height`: none before the first, and None if it was not served."""
        reference = self.blocks[height].header.schedule
        return self.schedules.get(reference[2]) if reference else []

    def list_planned_rows(self, solve):
        """Return a published solve's rows. Those of an amendment have the form of its bids."""
        rows = wire.decode_rows(self.get_schedule_leaves(solve.last_height) or [])
        if not solve.is_amendment:
            return rows
        return [
            row._replace(
                first_interval=solve.first_interval,
                power_w=isolate_column(row.power_w, solve.first_interval - row.first_interval),
            )
            for row in rows
        ]

    def find_quarantined_sites(self, solve):
        last_height = solve.last_height or math.inf
        return {
            site
            for site, flag_height, ruling_height in self._quarantines.values()
            if flag_height <= last_height and solve.first_height <= ruling_height
        }

    def _follow_quarantines(self, header):
        for site, rule, *fields in header.outcome[5]:
            if rule == "quarantine":
                self._quarantines[fields[5]] = [site, header.height, math.inf]
        for case in self._quarantines.keys() & header.outcome[6]:
            self._quarantines[case][2] = header.height

    def _add_read(self, district, read, verdict):
        result = wire.parse_reply(read.reply)
        header = result.headers[0]
        if read.query == wire.SCHEDULE_QUERY:
            self.schedules[wire.compute_merkle_root(list(map(wire.hash_leaf, result.leaves)))] = result.leaves
            return
        if header.height != len(self.blocks) + 1:
            return
        entries = [entry for batch in result.batches for entry in batch[2]]
        digests = list(map(wire.hash_leaf, entries))
        parent = self.get_header(header.height - 1)
        if not district.is_proof_valid(result):
            verdict.fail("saved", f"height {header.height} is not finalized by {district.quorum} validators")
        elif parent and header.parent_digest != parent.digest:
            verdict.fail("no_fork", f"height {header.height} does not extend height {parent.height}")
        elif wire.compute_merkle_root(digests) != header.entries_root:
            verdict.fail("no_invention", f"the entries of height {header.height} are not the header's")
        else:
            self.blocks[header.height] = Block(header, result.batches, entries, digests)

    def _follow_solves(self, header):
        deadline_height = header.height
        if header.solve_end:
            number, round_count, cause, is_retried = header.solve_end
            solve = self.solves[number]
            solve.last_height, solve.round_count, solve.failure_cause = header.height, round_count, cause
            solve.failure_interval = None if cause is None else header.outcome[2][5][1]
            solve.is_retried = bool(is_retried and header.open_solve)
            if is_retried and cause in (wire.INFEASIBLE, wire.UNCONVERGED, wire.WITHDRAWN):
                deadline_height = solve.deadline_height
        if header.open_solve and header.open_solve[0] not in self.solves:
            self.solves[header.open_solve[0]] = Solve(
                *header.open_solve, header.height, deadline_height, header.trigger, header.target_time_ms
            )
        if header.open_solve:
            solve = self.solves[header.open_solve[0]]
            if header.target_time_ms > solve.target_time_ms:
                solve.target_time_ms = header.target_time_ms
                solve.drift_heights += (header.height,)
            if header.revision_round != solve.revision_round:
                solve.revision_height, solve.revision_round = header.height, header.revision_round
                solve.shift = header.open_solve[2]
