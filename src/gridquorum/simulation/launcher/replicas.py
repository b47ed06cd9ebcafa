"""Compares what every running honest validator serves to an auditor."""

import asyncio
from typing import Final

from gridquorum.protocol.blocks import Header
from gridquorum.simulation import control
from gridquorum.simulation.launcher.fleet import Fleet
from gridquorum.simulation.report import ValidatorReport

CATCH_UP_TIMEOUT_S: Final = 60.0
# A large district's state takes longer to fetch and to replay.
CATCH_UP_TIMEOUT_S_PER_SITE: Final = 0.004
HALTED_CATCH_UP_TIMEOUT_S: Final = 3.0
POLL_S: Final = 0.05


async def compare_replicas(
    fleet: Fleet, header: Header | None, is_halted: bool, spacing: int, site_count: int
) -> tuple[list[ValidatorReport], bool]:
    """Return each validator's hashes up to `header`, and whether they all agree.

    The site hosts do the reading, since they are idle and have a core each.
    """
    height = header.context.height if header else 0
    timeout_s = max(CATCH_UP_TIMEOUT_S, CATCH_UP_TIMEOUT_S_PER_SITE * site_count)
    heights = await _wait_for_catch_up(fleet, height, HALTED_CATCH_UP_TIMEOUT_S if is_halted else timeout_s)
    hosts = list(fleet.site_hosts.values())
    # Without a quorum, a validator that restarted or lags cannot catch up, and serves nothing or less.
    validators = [index for index in sorted(heights) if heights[index] >= height or not is_halted]
    results = await asyncio.gather(
        *(
            hosts[position % len(hosts)].request(control.HashReplica(validator, height, spacing))
            for position, validator in enumerate(validators)
        )
    )
    reports = []
    for validator, result in zip(validators, results, strict=True):
        if not isinstance(result, control.ReplicaHash):
            result = control.ReplicaHash(error="the site host that was reading it has ended")
        digests = (result.block_digest.hex(), result.state_root.hex(), result.content_digest.hex())
        reports.append(ValidatorReport(validator, height, *digests, result.error))
    expected_hash = header.digest.hex() if header else ""
    is_each_valid = all(report.error is None and report.block_hash == expected_hash for report in reports)
    return reports, is_each_valid and len({report.content_hash for report in reports}) <= 1


async def _wait_for_catch_up(fleet: Fleet, height: int, timeout_s: float) -> dict[int, int]:
    """Return the height that each running honest validator serves; -1 if it serves nothing."""
    loop = asyncio.get_running_loop()
    deadline_s = loop.time() + timeout_s
    while True:
        statuses = await fleet.get_node_statuses()
        served = {index: status.height for index, status in statuses.items() if status.is_serving}
        slots = [slot for slot in fleet.validators if not slot.faults and slot.worker.is_connected]
        heights = {slot.index: served.get(slot.index, -1) for slot in slots}
        if min(heights.values(), default=height) >= height:
            return heights
        if loop.time() > deadline_s:
            # A validator whose machine does not answer the launcher either is not running.
            return {index: value for index, value in heights.items() if index in statuses}
        await asyncio.sleep(POLL_S)
