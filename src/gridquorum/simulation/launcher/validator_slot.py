"""One validator across its restarts, and the faults that are in force on it."""

from typing import Final

from msgspec import structs

from gridquorum.simulation import control
from gridquorum.simulation.control import Disk, Signal
from gridquorum.simulation.founding import District
from gridquorum.simulation.launcher.remote import Remote

# The modes that kill the process, from the least to the most destructive.
DISK_BY_KILLING_MODE: Final = {"crash": Disk.INTACT, "rollback": Disk.ROLLED_BACK, "wipe": Disk.WIPED}
PROCESS_FAULT_MODES: Final = (*DISK_BY_KILLING_MODE, "pause")
UNAVAILABLE_MODES: Final = (*PROCESS_FAULT_MODES, "partition", "split")


class ValidatorSlot:
    """Faults may overlap: the validator runs again when the last one that stops it has ended."""

    def __init__(
        self, index: int, district: District, worker: Remote, disk: Disk, may_use_simd: bool
    ) -> None:
        self.index, self.worker = index, worker
        self.boot = 0
        # None from a kill or a start until the new process has its clock.
        self.remote: Remote | None = None
        self.faults: dict[int, control.StartFault] = {}
        # The events with a `phase` that this validator has reached.
        self.struck_events: set[int] = set()
        self._district = district
        self._next_disk = disk
        self._may_use_simd = may_use_simd

    @property
    def is_available(self) -> bool:
        return not self.has_fault(*UNAVAILABLE_MODES)

    def has_fault(self, *modes: str) -> bool:
        return any(fault.mode in modes and not fault.phase for fault in self.faults.values())

    def start_process(self) -> None:
        """Do nothing while a fault keeps the validator down."""
        if self.has_fault(*DISK_BY_KILLING_MODE) or not self.worker.is_connected:
            return
        self._detach()
        keys, genesis = self._district.keys.validators[self.index], self._district.genesis
        disk, self._next_disk = self._next_disk, Disk.INTACT
        seeds = keys.signing.seed, keys.tls.seed
        self.worker.request(
            control.StartValidator(self.index, self.boot, genesis, *seeds, disk, self._may_use_simd)
        )
        if self.has_fault("pause"):
            self._send_signal(Signal.PAUSE)

    def attach(self, remote: Remote) -> None:
        self.remote = remote
        for fault in self.faults.values():
            if fault.phase or fault.mode not in PROCESS_FAULT_MODES:
                remote.request(fault)
        remote.send_clock()

    def start_fault(self, fault: control.StartFault) -> None:
        if fault.mode == "corrupt_tags":
            seeds = tuple(self._district.keys.sites[site].bidding.seed for site in fault.sites)
            fault = structs.replace(fault, site_seeds=seeds)
        self.faults[fault.event] = fault
        if fault.phase or fault.mode not in PROCESS_FAULT_MODES:
            if self.remote:
                self.remote.request(fault)
        elif disk := DISK_BY_KILLING_MODE.get(fault.mode):
            self._next_disk = max(disk, self._next_disk, key=list(DISK_BY_KILLING_MODE.values()).index)
            self._send_signal(Signal.KILL)
            self._detach()
            if disk == Disk.WIPED:
                # Removing gigabytes slows a shared disk, which must not count as a cost of the return.
                self.worker.request(control.WipeDisk(self.index))
        else:
            self._send_signal(Signal.PAUSE)

    def handle_phase(self, event: int) -> None:
        """The validator is blocked until it is killed or resumed."""
        if fault := self.faults.get(event):
            self.struck_events.add(event)
            self.start_fault(structs.replace(fault, phase=None))
        elif not self.has_fault("pause"):
            self._send_signal(Signal.RESUME)

    def end_fault(self, event: int) -> None:
        fault = self.faults.pop(event)
        if fault.phase or fault.mode not in PROCESS_FAULT_MODES:
            if self.remote:
                self.remote.request(control.EndEvent(event))
        elif fault.mode in DISK_BY_KILLING_MODE:
            self.start_process()
        elif not self.has_fault("pause"):
            self._send_signal(Signal.RESUME)

    def _detach(self) -> None:
        """Leave the connection open: a validator that lost it would exit, and be reported as dead."""
        self.boot += 1
        self.remote = None

    def _send_signal(self, signal: Signal) -> None:
        self.worker.request(control.SignalValidator(self.index, signal))
