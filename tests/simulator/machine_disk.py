"""A host's simulated disk, with the faults and the inspection that the simulator needs."""

from gridquorum.storage.store import Store
from tests.storage.simulated_disk import SimulatedDisk


class MachineDisk:
    def __init__(self, random, fingerprint, limits):
        self._fingerprint = fingerprint
        self._limits = limits
        self._wiped_files = []
        self.device = SimulatedDisk(random)
        Store.create(self.device, fingerprint, limits)

    def open_store(self):
        return Store.open(self.device, self._fingerprint, self._limits)

    def fail_after(self, operation_count):
        self.device.schedule_crash(operation_count)

    def wipe(self):
        self._wiped_files += self.device.files.values()
        self.device = SimulatedDisk(self.device.rng)

    def corrupt_byte(self):
        if any(file.content for file in self.device.files.values()):
            self.device.flip_bit()

    def restore(self, backup):
        self.device = backup
        backup.crash()

    def was_wiped(self, data):
        return any(data in file.content for file in self._wiped_files)

    def is_durable(self, data):
        """Whether a file holds these bytes, and not through an unsynced write."""
        return any(
            file.content.rfind(data) >= 0 and not any(data in write[1] for write in file.unsynced)
            for file in reversed(self.device.files.values())
        )
