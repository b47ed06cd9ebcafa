import pytest

from tests.upgrades.campaign import run_campaign


@pytest.mark.district
def test_upgrade_with_crashes_a_halt_and_late_machines_loses_nothing(tmp_path):
    run_campaign(tmp_path, fault_count=1)
