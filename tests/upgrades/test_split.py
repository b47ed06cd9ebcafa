"""Release 0.2.0 switches although its validator may be the only one that has finalized the upgrade."""

import shutil
import signal
import subprocess

import pytest

from gridquorum.config.installation import inspect_installation
from gridquorum.protocol.rules import RULES_VERSION
from gridquorum.validator.hosting.copy_detection import MARKER_NAME
from gridquorum.validator.upgrades.preparation import PreparedUpgrade, write_prepared_upgrade
from tests.deployment.processes import wait_until
from tests.upgrades.district import LiveDistrict
from tests.upgrades.installations import ROOT, install_checkout, install_release

pytestmark = pytest.mark.district

# Makes a process of the earlier installation signal the validator as it imports or opens something.
SIGNAL_HOOK = """
import os, sys

def send_signal(event, arguments):
    if {condition} and os.path.exists(__file__):
        os.remove(__file__)
        os.kill({process_id}, {signal_number})

sys.addaudithook(send_signal)
"""


@pytest.fixture
def earlier(tmp_path):
    return install_release("0.2.0", tmp_path / "earlier")


@pytest.fixture
def later(tmp_path):
    return install_checkout(tmp_path / "later")


@pytest.fixture
def district(tmp_path, earlier):
    (root := tmp_path / "district").mkdir()
    with LiveDistrict(root, site_count=2, validator_count=4, agent_process_count=0) as district:
        district.found(earlier, "")
        yield district


def wait_for_log(district, text):
    wait_until(lambda: text in district.validators[0].log_path.read_text())


def approve_upgrade(district, earlier, later):
    """Only validator 0 has finalized it."""
    configs = [district.get_config(index) for index in range(4)]
    script = ROOT / "tests/fixtures/approval_script.py"
    subprocess.run([earlier / "bin/python", "-I", script, *configs], check=True)
    district.run_all(later, [("validator", "upgrade", path, "--from", earlier) for path in configs])


@pytest.mark.parametrize("case", ["unattended", "returned", "restarted", "earlier_release_fails"])
def test_ledger_resumes_after_one_validator_has_switched_alone(district, earlier, later, case):
    """Validator 3 stays down. Only in the first two cases do the others stay on the earlier release."""
    is_unattended = case in ("unattended", "returned")
    if case == "returned":
        district.start_validator(0, later)
        wait_for_log(district, "starts at height")
        district.validators[0].kill()
        # As if a backup had been restored over the files of an earlier switch.
        (district.get_config(0).with_name("data") / "upgrade-opened").touch()
    approve_upgrade(district, earlier, later)
    district.start_validator(0, earlier)
    wait_for_log(district, "starting release")
    if not is_unattended:
        district.validators[0].kill()
        if case == "earlier_release_fails":
            (package,) = earlier.glob("lib/python*/site-packages/gridquorum")
            shutil.rmtree(package / "validator/hosting")
        district.start_validator(0, later)
    for index in (1, 2):
        district.start_validator(index, earlier if is_unattended else later)
    wait_until(lambda: (tip := district.read_tip(0)) and tip.rules_version == RULES_VERSION)

    # The earlier release must not open the data directory again.
    district.validators[0].kill()
    district.validators[0].log_path.write_text("")
    district.start_validator(0, later)
    wait_for_log(district, "starts at height")
    assert "0.2.0" not in district.validators[0].log_path.read_text()


@pytest.mark.parametrize(
    ("condition", "process_id", "signal_number"),
    [
        ("event == 'exec' and sys.argv[:1] == ['-c']", "os.getppid()", signal.SIGTERM),
        ("event == 'import' and arguments[0] == 'uvloop'", "os.getpid()", signal.SIGINT),
        ("event == 'open' and str(arguments[0]).endswith('manifest')", "os.getpid()", signal.SIGTERM),
    ],
    ids=["inspection", "import", "opening"],
)
def test_signal_during_the_switch_stops_the_validator(
    district, earlier, later, condition, process_id, signal_number
):
    """The validator lacks the upgrade's block, so the earlier release would start the later one at once."""
    data_directory = district.get_config(0).with_name("data")
    upgrade = PreparedUpgrade(inspect_installation(earlier), inspect_installation(later), has_switched=True)
    write_prepared_upgrade(data_directory, upgrade)
    (packages,) = earlier.glob("lib/python*/site-packages")
    hook = SIGNAL_HOOK.format(condition=condition, process_id=process_id, signal_number=int(signal_number))
    (packages / "signal_hook.py").write_text(hook)
    (packages / "signal_hook.pth").write_text("import signal_hook\n")
    district.start_validator(0, later)
    marker_path = data_directory / MARKER_NAME
    wait_until(lambda: marker_path.exists() or not district.validators[0].is_running)
    assert not (packages / "signal_hook.py").exists()
    assert not marker_path.exists()
