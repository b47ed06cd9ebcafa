"""The free space that a validator reports is that of its fuller file system."""

import shutil
from types import SimpleNamespace

from gridquorum.network import SystemClock
from gridquorum.storage.disk import ARCHIVE_DIRECTORY
from gridquorum.validator.hosting.process import ValidatorProcess, initialize_data_directory
from tests.network.support import run_in_loop
from tests.simulator.cluster import Settings
from tests.simulator.district import create_genesis, get_key


@run_in_loop
async def test_report_has_the_free_bytes_of_an_archive_on_its_own_file_system(tmp_path, monkeypatch):
    def get_disk_usage(path):
        return SimpleNamespace(used=1, free=2 << 30 if path.name == ARCHIVE_DIRECTORY else 71 << 30)

    genesis, keys = create_genesis(Settings()), (get_key("validator", 0), get_key("tls", 0))
    initialize_data_directory(genesis, tmp_path)
    (tmp_path / ARCHIVE_DIRECTORY).mkdir(exist_ok=True)
    process = ValidatorProcess(genesis, 0, *keys, tmp_path, SystemClock(), "127.0.0.1")
    monkeypatch.setattr(shutil, "disk_usage", get_disk_usage)
    report = process._create_status_report(0)
    process._disk.close()
    assert report.disk_free_bytes == 2 << 30
