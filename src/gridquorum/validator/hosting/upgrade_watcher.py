"""Notices that this release's rules have ended, says so, and starts the next release if that is prepared."""

import asyncio
import logging
import os
import sys
from pathlib import Path
from typing import Final, NoReturn

from msgspec import structs

from gridquorum.health.problems import Problem, ProblemCode
from gridquorum.protocol.changes import Upgrade
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.rules import RULES_VERSION, describe_rules
from gridquorum.validator.hosting.port_probe import PortProbe
from gridquorum.validator.node import Node
from gridquorum.validator.upgrades.preparation import read_prepared_upgrade, write_prepared_upgrade

POLL_S: Final = 0.25
PROBE_PERIOD_S: Final = 3.0
# How long a validator keeps serving the last block to peers that lack it.
MAX_LINGER_MS: Final = 10_000

_logger = logging.getLogger(__name__)


class SwitchDue(Exception):  # noqa: N818
    """Ends the service, so that its files and sockets are closed before the next release starts."""


class UpgradeWatcher:
    def __init__(self, node: Node, probe: PortProbe, data_directory: Path) -> None:
        self._node, self._probe, self._data_directory = node, probe, data_directory
        # By index, of the peers that run another release.
        self._peer_rules_versions: dict[int, int] = {}

    async def await_switch(self) -> NoReturn:
        """Raises SwitchDue."""
        node, end_ms = self._node, None
        while True:
            await asyncio.sleep(POLL_S)
            if self._is_upgrade_known() or self._is_left_behind():
                now_ms = node.clock.get_monotonic_ms()
                end_ms = end_ms or now_ms + MAX_LINGER_MS
                statuses = (node.peers.by_index[peer].status for peer in node.peers.list_connected())
                is_needed = any(status is None or status.height < node.chain.height for status in statuses)
                if (now_ms >= end_ms or not is_needed) and self._is_prepared():
                    node.store.sync()
                    raise SwitchDue

    async def probe_peers(self) -> NoReturn:
        """While a quorum is missing or the switch is due, ask the others for their release."""
        node = self._node
        while True:
            await asyncio.sleep(PROBE_PERIOD_S)
            missing = [index for index, peer in node.peers.by_index.items() if not peer.is_connected]
            missing = missing if len(missing) > node.committee.max_faulty or self._get_upgrade() else []
            versions = await asyncio.gather(*map(self._probe.fetch_rules_version, missing))
            self._peer_rules_versions = {
                index: version
                for index, version in zip(missing, versions, strict=True)
                if version is not None
            }

    def list_problems(self) -> list[Problem]:
        chain, header = self._node.chain, self._node.chain.tip.header
        if upgrade := self._get_upgrade():
            cause = f"the district upgraded to release {upgrade.release!r} at height {chain.height}"
            return [Problem(ProblemCode.UPGRADE_NEEDED, f"{cause}, so this release has stopped there")]
        if self._is_left_behind():
            rules = describe_rules(max(self._peer_rules_versions.values()))
            return [Problem(ProblemCode.UPGRADE_NEEDED, f"the other validators have upgraded to {rules}")]
        rules_version = chain.blocked_rules_version or header.rules_version
        if rules_version < RULES_VERSION and not chain.is_extendable:
            cause = f"the blocks after height {chain.height} need {describe_rules(rules_version)}"
            return [Problem(ProblemCode.EARLIER_RELEASE_NEEDED, cause)]
        earlier_count = sum(version < RULES_VERSION for version in self._peer_rules_versions.values())
        if earlier_count > self._node.committee.max_faulty:
            return [
                Problem(ProblemCode.PEERS_NOT_UPGRADED, f"{earlier_count} validators run an earlier release")
            ]
        return []

    def _get_upgrade(self) -> Upgrade | None:
        header = self._node.chain.tip.header
        handover = header.outcome.handover if header.next_rules_version > RULES_VERSION else None
        return handover if isinstance(handover, Upgrade) else None

    def _is_upgrade_known(self) -> bool:
        """Whether a quorum has finalized the upgrade.

        The next release cannot serve that block to this one. But f + 1 of a quorum are honest, and each of
        them serves it until it switches too. Once all of them have, the others are left behind, and follow.
        """
        node = self._node
        informed_count = sum(
            self._peer_rules_versions.get(index, 0) > RULES_VERSION
            or (peer.status is not None and peer.status.height >= node.chain.height)
            for index, peer in node.peers.by_index.items()
        )
        return self._get_upgrade() is not None and 1 + informed_count >= node.committee.quorum

    def _is_left_behind(self) -> bool:
        """One of f + 1 validators is honest."""
        later_count = sum(version > RULES_VERSION for version in self._peer_rules_versions.values())
        return later_count > self._node.committee.max_faulty

    def _is_prepared(self) -> bool:
        upgrade = read_prepared_upgrade(self._data_directory)
        if upgrade is None or upgrade.later.rules_version != RULES_VERSION + 1:
            return False
        return Path(upgrade.later.python).exists()


def has_switched(data_directory: Path) -> bool:
    upgrade = read_prepared_upgrade(data_directory)
    return upgrade is not None and upgrade.has_switched and upgrade.later.rules_version > RULES_VERSION


def start_next_release(data_directory: Path) -> NoReturn:
    """Replace this process, which keeps its id and its arguments."""
    upgrade = read_prepared_upgrade(data_directory)
    if upgrade is None:
        raise InputError(f"{data_directory}: the prepared upgrade was removed; run `validator upgrade` again")
    write_prepared_upgrade(data_directory, structs.replace(upgrade, has_switched=True))
    later = upgrade.later
    _logger.info("starting release %s at %s", later.name, later.python)
    try:
        os.execv(later.python, [*later.command, "-m", "gridquorum", *sys.argv[1:]])
    except OSError as error:
        raise InputError(f"{later.python}: {error.strerror}; start release {later.name} or later") from error
