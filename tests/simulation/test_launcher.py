import subprocess
import sys
from unittest import mock

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from gridquorum.cli.main import app
from gridquorum.simulation.clock import SkewEstimate
from gridquorum.simulation.events import ValidatorFault
from gridquorum.simulation.history import History
from gridquorum.simulation.launcher.injector import Injector
from gridquorum.simulation.site_setup import partition_sites
from tests.district.support import District


def invoke_simulate(district, *options):
    command = district.get_command(*options)
    return CliRunner().invoke(app, command[command.index("simulate") :])


def test_skew_is_zero_on_a_shared_clock():
    estimate = SkewEstimate()
    estimate.add_sample(sent_ms=100, remote_ms=109, received_ms=110)
    assert estimate.skew_ms == 0


def test_skew_narrows_with_each_sample_and_follows_drift():
    estimate = SkewEstimate()
    estimate.add_sample(sent_ms=0, remote_ms=5001, received_ms=40)
    estimate.add_sample(sent_ms=100, remote_ms=5139, received_ms=140)
    assert estimate.skew_ms == 5000
    estimate.add_sample(sent_ms=1000, remote_ms=6011, received_ms=1002)
    assert estimate.skew_ms == 5010


def test_each_site_is_on_one_host(tmp_path):
    partitions = partition_sites(District(tmp_path).scenario.sites, 3)
    assert sorted(site for sites in partitions for site in sites) == list(range(20))
    assert min(map(len, partitions)) >= 4


def test_simulated_validator_loads_no_site_code():
    script = (
        "import sys, gridquorum.cli.main, gridquorum.simulation.worker.supervisor;"
        "import gridquorum.simulation.worker.validator_host;"
        "print([name for name in sys.modules if name.startswith(('scipy', 'piqp', 'gridquorum.site'))])"
    )
    assert subprocess.check_output([sys.executable, "-c", script], text=True) == "[]\n"


def test_earlier_run_is_not_overwritten(tmp_path):
    district = District(tmp_path)
    district.output_directory.mkdir()
    (district.output_directory / "report.json").write_text("{}")

    result = invoke_simulate(district)

    assert result.exit_code == 2
    assert "an earlier run's output exists" in result.stderr
    assert [path.name for path in district.output_directory.iterdir()] == ["report.json"]


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (("--solves", 2, "--minutes", 5), "exclude each other"),
        (("--minutes", 3000), "the profiles cover the plans of 1455 simulated minutes"),
        (("--listen", "127.0.0.1:7000"), "must be given together"),
        (("--listen", "7000", "--validator-hosts", 1, "--site-hosts", 1), "expected HOST:PORT"),
    ],
)
def test_invalid_options_start_nothing(tmp_path, options, message):
    district = District(tmp_path)

    result = invoke_simulate(district, *options)

    assert (result.exit_code, message in result.stderr) == (2, True)
    assert not district.output_directory.exists()


def test_fault_on_a_missing_validator_is_refused(tmp_path):
    district = District(tmp_path)
    district.add_events(ValidatorFault(at_minute=1, mode="crash", validators=(4,)))

    result = invoke_simulate(district)

    assert result.exit_code == 2
    assert "event 1 (validator_fault) needs 5 validators; the run has 4" in result.stderr


def test_fault_waits_for_its_round_of_the_next_solve(tmp_path):
    event = ValidatorFault(at_minute=0, next_solve_round=2, mode="crash", validators=(1,))
    scenario = replace(District(tmp_path).scenario, events=(event,))
    clock = mock.Mock(get_time_ms=lambda: scenario.convert_minute_to_ms(0))
    injector = Injector(scenario, *(mock.MagicMock() for _ in range(3)), clock, mock.Mock(), History(), False)

    def open_round(solve, round_number):
        outcome = mock.Mock(open_solve=mock.Mock(solve=solve, round=round_number), solve_end=None)
        injector.handle_header(mock.Mock(context=mock.Mock(height=1, view=1), outcome=outcome))
        return injector.reports[0].fired

    open_round(4, 1)
    injector.handle_time()
    assert [open_round(4, 2), open_round(5, 1), open_round(5, 2)] == [False, False, True]


def test_next_solve_round_needs_a_minute():
    with pytest.raises(ValueError, match="`next_solve_round` needs `at_minute`"):
        ValidatorFault(at_solve=1, at_round=1, next_solve_round=2, mode="crash", count=1)
