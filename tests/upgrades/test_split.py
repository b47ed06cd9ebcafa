"""Release 0.2.0 switches although its validator may be the only one that has finalized the upgrade."""

import shutil
import subprocess

import pytest

from gridquorum.protocol.rules import RULES_VERSION
from tests.deployment.processes import wait_until
from tests.upgrades.district import LiveDistrict
from tests.upgrades.installations import ROOT, install_checkout, install_release

pytestmark = pytest.mark.district


@pytest.mark.parametrize("case", ["unattended", "restarted", "earlier_release_fails"])
def test_ledger_resumes_after_one_validator_has_switched_alone(tmp_path, case):
    """Validator 3 stays down. Only in the first case do the others stay on the earlier release."""
    earlier, later = install_release("0.2.0", tmp_path / "earlier"), install_checkout(tmp_path / "later")
    (root := tmp_path / "district").mkdir()
    with LiveDistrict(root, site_count=2, validator_count=4, agent_process_count=0) as district:

        def wait_for_log(text):
            wait_until(lambda: text in district.validators[0].log_path.read_text())

        district.found(earlier, "")
        configs = [district.get_config(index) for index in range(4)]
        script = ROOT / "tests/fixtures/approval_script.py"
        subprocess.run([earlier / "bin/python", "-I", script, *configs], check=True)
        district.run_all(later, [("validator", "upgrade", path, "--from", earlier) for path in configs])
        district.start_validator(0, earlier)
        wait_for_log("starting release")
        if case != "unattended":
            district.validators[0].kill()
            if case == "earlier_release_fails":
                (package,) = earlier.glob("lib/python*/site-packages/gridquorum")
                shutil.rmtree(package / "validator/hosting")
            district.start_validator(0, later)
        for index in (1, 2):
            district.start_validator(index, earlier if case == "unattended" else later)
        wait_until(lambda: (tip := district.read_tip(0)) and tip.rules_version == RULES_VERSION)

        # The earlier release must not open the data directory again.
        district.validators[0].kill()
        district.validators[0].log_path.write_text("")
        district.start_validator(0, later)
        wait_for_log("starts at height")
        assert "0.2.0" not in district.validators[0].log_path.read_text()
