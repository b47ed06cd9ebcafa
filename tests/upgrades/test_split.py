"""Only one validator has finalized the upgrade's block, which the next release cannot serve to the others."""

import pytest

from gridquorum.protocol.rules import RULES_VERSION
from tests.deployment.processes import wait_until
from tests.upgrades.district import LiveDistrict
from tests.upgrades.installations import PREVIOUS_RELEASE, approve_upgrade, install_checkout, install_release

pytestmark = pytest.mark.district


def wait_for_log(district, text):
    wait_until(lambda: text in district.validators[0].log_path.read_text())


@pytest.mark.parametrize("case", ["unattended", "returned", "others_switched", "all_switched"])
def test_ledger_resumes_after_one_validator_has_finalized_the_upgrade_alone(tmp_path, case):
    """Validator 3 stays down. In the first two cases, nobody starts the later release by hand."""
    earlier = install_release(PREVIOUS_RELEASE, tmp_path / "earlier")
    later = install_checkout(tmp_path / "later")
    (root := tmp_path / "district").mkdir()
    with LiveDistrict(root, site_count=2, validator_count=4, agent_process_count=0) as district:
        district.found(earlier, "")
        if case == "returned":
            district.start_validator(0, later)
            wait_for_log(district, "starts at height")
            district.validators[0].kill()
        configs = [district.get_config(index) for index in range(4)]
        approve_upgrade(earlier, configs, finalized_count=1)
        district.run_all(later, [("validator", "upgrade", path, "--from", earlier) for path in configs])
        district.start_validator(0, earlier)
        wait_for_log(district, "upgrade_needed")
        if case == "all_switched":
            district.validators[0].kill()
            district.start_validator(0, later)
        for index in (1, 2):
            district.start_validator(index, earlier if case in ("unattended", "returned") else later)
        wait_until(lambda: (tip := district.read_tip(0)) and tip.rules_version == RULES_VERSION)
