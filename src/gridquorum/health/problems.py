"""A problem as every status, log and metric reports it."""

import logging
from collections.abc import Callable, Iterable
from enum import StrEnum
from typing import Final, NamedTuple

from gridquorum.protocol.units import DAY_MS, HOUR_MS, MINUTE_MS


class ProblemCode(StrEnum):
    # Of the ledger.
    HALTED = "halted"
    SOLVE_FAILED = "solve_failed"
    CORRECTION_FAILED = "correction_failed"
    SCHEDULE_STALE = "schedule_stale"
    LEDGER_TIME_AHEAD = "ledger_time_ahead"
    # Of any service.
    NO_QUORUM = "no_quorum"
    KEY_REFUSED = "key_refused"
    CLOCK_STEP = "clock_step"
    CLOCK_SKEW = "clock_skew"
    CERTIFICATE = "certificate"
    # Of a gateway.
    SIMULATION_STOPPED = "simulation_stopped"
    # Of a meter, or of an agent that forwards its readings.
    READINGS_UNSAVED = "readings_unsaved"
    NO_READINGS = "no_readings"
    REGISTER_FALL = "register_fall"
    # Of a service that polls equipment.
    DEVICE_UNREACHABLE = "device_unreachable"
    DEVICE_DATA = "device_data"
    DEVICE_NOT_FOLLOWING = "device_not_following"
    # Of an agent with [ocpp].
    CHARGER_UNREACHABLE = "charger_unreachable"
    CHARGER_UNCONTROLLED = "charger_uncontrolled"
    # Of one site.
    SITE_LIMIT_MISSED = "site_limit_missed"
    LOCAL_METER_UNVERIFIED = "local_meter_unverified"
    DISK_STALLED = "disk_stalled"
    NO_FORECAST = "no_forecast"
    NO_BROKER = "no_broker"
    INPUT_REFUSED = "input_refused"
    SITE_HELD = "site_held"
    ENTRY_REJECTED = "entry_rejected"
    ENTRY_QUEUE_FULL = "entry_queue_full"
    SITE_LEFT = "site_left"
    SCHEDULE_MISSED = "schedule_missed"
    OPTIMIZER_STALLED = "optimizer_stalled"
    # Of one validator.
    PORT_UNREACHABLE = "port_unreachable"
    DUPLICATE_KEY = "duplicate_key"
    NO_SEAT = "no_seat"
    AWAITING_WITNESSES = "awaiting_witnesses"
    REJOINING = "rejoining"
    ALL_VALIDATORS_NEEDED = "all_validators_needed"
    LOSS_POSSIBLE = "loss_possible"
    BLOCK_LOST = "block_lost"
    NOT_VOTING = "not_voting"
    CATCHING_UP = "catching_up"
    DISK_SPACE = "disk_space"
    CONNECTION_LIMIT = "connection_limit"
    RELAY_PROCESS = "relay_process"
    UPGRADE_NEEDED = "upgrade_needed"
    EARLIER_RELEASE_NEEDED = "earlier_release_needed"
    PEERS_NOT_UPGRADED = "peers_not_upgraded"


_CLOCK_REMEDY: Final = "check the machine's time server with `timedatectl` or `chronyc tracking`"

# By code: the cause without its figures, and the remedy.
_DESCRIPTIONS: Final = {
    ProblemCode.HALTED: (
        "no block is finalized although one is due",
        "run `gridquorum validator status validator.toml` on each validator, "
        "and restart or reconnect those that have a problem of their own or do not answer",
    ),
    ProblemCode.SOLVE_FAILED: (
        "the latest solve published nothing",
        "for an imbalance, check that all agents run, and their forecasts and limits at that time; "
        "for a timeout, look for slow sites and links",
    ),
    ProblemCode.CORRECTION_FAILED: (
        "a correction in the last 15 minutes could not keep a limit",
        "reduce the flow by hand if the limit's meter still shows an excess, "
        "and check that the agents of the flexible sites run",
    ),
    ProblemCode.SCHEDULE_STALE: (
        "a schedule is overdue",
        "sites follow the last one until it ends. Resolve the halt or the failed solve",
    ),
    ProblemCode.LEDGER_TIME_AHEAD: (
        "the ledger's time is ahead of the validators' clocks",
        "if those clocks are right, wait until they have caught up; otherwise correct their time server",
    ),
    ProblemCode.NO_QUORUM: (
        "too few validators are reachable",
        "check this machine's link, that they run with the same genesis, "
        "and that firewalls pass the ports on their cards",
    ),
    ProblemCode.KEY_REFUSED: (
        "the validators refuse this service's key",
        "if the key has been revoked, restart the service with its replacement. "
        "A new key is accepted once its change has been approved",
    ),
    ProblemCode.CLOCK_STEP: ("a large step of the wall clock is being ignored", _CLOCK_REMEDY),
    ProblemCode.CLOCK_SKEW: ("the clock differs from the validators' median", _CLOCK_REMEDY),
    ProblemCode.CERTIFICATE: (
        "the HTTP server's certificate is invalid, expires soon, or cannot be reloaded",
        "renew the certificate and its key in their files, which are reloaded without a restart",
    ),
    ProblemCode.SIMULATION_STOPPED: (
        "the simulation was stopped before its end",
        "repeat its command with `--resume`, or start a new one in another output directory",
    ),
    ProblemCode.READINGS_UNSAVED: (
        "the meter's readings are not being saved",
        "until they are, its bills are estimated. This ends with the next saved reading",
    ),
    ProblemCode.NO_READINGS: (
        "the meter signs no readings",
        "check that register values arrive, and that their `time` advances",
    ),
    ProblemCode.REGISTER_FALL: (
        "a register has fallen",
        "check what reads the meter; after a real reset, its owners must sign a service record",
    ),
    ProblemCode.DEVICE_UNREACHABLE: (
        "a device does not answer",
        "check its power and wiring, and the link's settings in the config",
    ),
    ProblemCode.DEVICE_DATA: (
        "a device answers without usable values",
        "compare the config with the device's manual, and check it with `gridquorum meter probe meter.toml` "
        "or `gridquorum site probe site.toml`",
    ),
    ProblemCode.DEVICE_NOT_FOLLOWING: (
        "a device does not follow its set-points",
        "check that it is in remote mode and has no fault, and the signs and scales of its registers. "
        "One that is out of service is tried again after an hour, or a minute after the agent's restart",
    ),
    ProblemCode.SITE_LIMIT_MISSED: (
        "the district cannot correct deviations, and the devices cannot keep this site's row or limit",
        "change its load by hand if a limit is at risk, and resolve the district's problem",
    ),
    ProblemCode.LOCAL_METER_UNVERIFIED: (
        "the local meter's energy registers have not verified the sign of its power, so no limit is kept",
        "check with `gridquorum site probe site.toml` that `drawn_wh` rises while the site draws energy",
    ),
    ProblemCode.DISK_STALLED: (
        "a write to the state directory has not ended, so the devices follow the last saved set-points",
        "repair or replace the disk, and restart the agent",
    ),
    ProblemCode.CHARGER_UNREACHABLE: (
        "a charger is not connected",
        "check its power, its link, and its URL and password. The other chargers leave room for its fallback",
    ),
    ProblemCode.CHARGER_UNCONTROLLED: (
        "a charger refuses or exceeds its limit",
        "enable its smart charging, and check its `unit` in [ocpp]. The other chargers leave room for it",
    ),
    ProblemCode.NO_FORECAST: (
        "the forecast lacks a column that a device uses",
        "send a forecast with every column, by a gateway that the config has: [files], [http] or [mqtt]; "
        "a load is also predicted once a bill has its meter's readings",
    ),
    ProblemCode.NO_BROKER: (
        "the MQTT broker is unreachable, or refuses this service",
        "check that the broker runs, its access control and limits, and the config's [mqtt]",
    ),
    ProblemCode.INPUT_REFUSED: (
        "the agent has refused an input, which therefore has no effect",
        "correct it as the status says, and send it again",
    ),
    ProblemCode.SITE_HELD: (
        "the schedule in force has no bid of this site",
        "see the agent's log, and the flags on the dashboard; its bids may be late or rejected",
    ),
    ProblemCode.ENTRY_REJECTED: (
        "the ledger has rejected an entry of this site",
        "check that the device file's limits and the key are those of the site's card, "
        "and that only one agent runs",
    ),
    ProblemCode.ENTRY_QUEUE_FULL: (
        "too many of this site's entries await receipts, so only its latest tariff, fallback and solve "
        "request are kept, and sent once there is room",
        "restore the link to the validators, or resolve the halt",
    ),
    ProblemCode.SITE_LEFT: (
        "this site has left the district, so its devices get local set-points",
        "keep its meter reporting until the final bill that `gridquorum member list site.toml` shows",
    ),
    ProblemCode.SCHEDULE_MISSED: (
        "a schedule that this site may have missed cannot be read",
        "the set-points may follow a replaced schedule until the next interval; check the validators",
    ),
    ProblemCode.OPTIMIZER_STALLED: (
        "a call of the site's own optimizer does not return",
        "debug the optimizer; the agent exits if the call lasts 5 minutes",
    ),
    ProblemCode.PORT_UNREACHABLE: (
        "the address on its card does not lead to it",
        "check `listen_host`, the firewall and the forwarding of that port",
    ),
    ProblemCode.DUPLICATE_KEY: (
        "its signing key is in use in two processes",
        "stop the one that does not listen at the card's address, which no longer votes",
    ),
    ProblemCode.NO_SEAT: (
        "its seat is another key's",
        "a successor votes once it has caught up, and a replaced validator can be stopped",
    ),
    ProblemCode.AWAITING_WITNESSES: (
        "it has started, and waits for agents and meters to show whether its data directory is outdated",
        "start any site's agent or meter, or all other validators. If one of them has shown a later block, "
        "start the validators that hold it",
    ),
    ProblemCode.REJOINING: (
        "its data directory is new, old or damaged, so it must rejoin before it votes",
        "wait; if `init` was skipped at the founding, stop it, remove the directory and run "
        "`gridquorum validator init validator.toml`",
    ),
    ProblemCode.ALL_VALIDATORS_NEEDED: (
        "too many validators have lost votes, so the ledger resumes only once all are connected",
        "start the missing ones; one whose disk is gone needs only its keys and an empty data directory",
    ),
    ProblemCode.LOSS_POSSIBLE: (
        "a quorum of validators has lost votes, so the latest blocks may be on no disk any more",
        "start all validators, each with its latest data directory, even if only `init` has written that. "
        "If this report stays, run `gridquorum validator recover validator.toml --height HEIGHT` on each; if "
        "`init` was skipped at the founding, stop each, remove its directory and run "
        "`gridquorum validator init validator.toml`",
    ),
    ProblemCode.BLOCK_LOST: (
        "it holds blocks above a damaged one that no validator has",
        "bring back a data directory with that block. Otherwise wait until the others have the height "
        "below it, and start this validator with an empty data directory, which gives up the later blocks",
    ),
    ProblemCode.NOT_VOTING: ("it votes from the next term on", "wait"),
    ProblemCode.CATCHING_UP: ("it is fetching blocks that it lacks", "wait"),
    ProblemCode.RELAY_PROCESS: (
        "a relay process cannot start, so some clients cannot connect",
        "free memory, or raise its limits on processes and open files; it retries every second",
    ),
    ProblemCode.CONNECTION_LIMIT: (
        "it refuses further clients",
        "raise `LimitNOFILE` or `ulimit -Hn`, and restart it",
    ),
    ProblemCode.DISK_SPACE: (
        "its disk is almost full",
        "enlarge it, free space or, for a validator, run "
        "`gridquorum validator move-segments validator.toml DIRECTORY --below-height HEIGHT`",
    ),
    ProblemCode.UPGRADE_NEEDED: (
        "the district has upgraded to a later release",
        "install it beside this one, and run its "
        "`gridquorum validator upgrade validator.toml --from OLD_VENV`",
    ),
    ProblemCode.EARLIER_RELEASE_NEEDED: (
        "its next blocks need an earlier release",
        "run that release until the upgrade is approved. Once it is, and for 0.1.0, run "
        "`gridquorum validator upgrade validator.toml --from OLD_VENV` "
        "and restart, or wait for a snapshot from validators that have upgraded. After many lost disks, "
        "recover with that release, by its manual",
    ),
    ProblemCode.PEERS_NOT_UPGRADED: (
        "too many validators run an earlier release",
        "the ledger goes on once a quorum runs this one. If the upgrade has taken effect, "
        "have their owners restart them with this release",
    ),
}


class Problem(NamedTuple):
    code: ProblemCode
    cause: str
    # In the ledger's time; None if unknown.
    since_ms: int | None = None

    @classmethod
    def from_code(cls, code: ProblemCode) -> "Problem":
        """Its cause is the same for every occurrence, so it can be a metric's label."""
        return cls(code, _DESCRIPTIONS[code][0])

    @property
    def remedy(self) -> str:
        return _DESCRIPTIONS[self.code][1]

    @property
    def message(self) -> str:
        return f"{self.cause}; {self.remedy}"


ProblemSource = Callable[[], list[Problem]]


class ProblemLog:
    """Logs the start and the end of each problem."""

    def __init__(self, logger: logging.Logger) -> None:
        self._logger = logger
        self._codes: set[ProblemCode] = set()

    def log_changes(self, problems: Iterable[Problem], **extra: object) -> None:
        by_code = {problem.code: problem for problem in problems}
        for code, problem in by_code.items():
            if code not in self._codes:
                self._logger.warning("%s: %s", code, problem.message, extra={**extra, "problem": code})
        for code in sorted(self._codes - by_code.keys()):
            self._logger.info("%s: resolved", code, extra={**extra, "resolved_problem": code})
        self._codes = set(by_code)


def collect_problems(sources: Iterable[ProblemSource]) -> list[Problem]:
    return [problem for source in sources for problem in source()]


def format_problems(problems: Iterable[Problem]) -> dict[str, str]:
    """Return each problem's message by its code, as a status has them."""
    return {str(problem.code): problem.message for problem in problems}


def format_duration(duration_ms: float) -> str:
    """Format the absolute value in the largest unit of which it has at least two."""
    for unit, unit_ms in (("days", DAY_MS), ("h", HOUR_MS), ("min", MINUTE_MS)):
        if abs(duration_ms) >= 2 * unit_ms:
            return f"{abs(duration_ms) / unit_ms:,.0f} {unit}"
    return f"{abs(duration_ms) / 1000:.0f} s"
