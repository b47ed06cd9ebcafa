"""The commands by which members read, audit, pay and rule, against real validator processes."""

import csv
import json
import re
import shutil
import subprocess
import threading
from decimal import Decimal
from unittest import mock

import pytest

from gridquorum.config.genesis_file import format_fingerprint, read_genesis_file
from gridquorum.simulation.events import SiteAttack
from tests.district.support import COMMAND, TIMEOUT_S, District, Size, read_until

pytestmark = pytest.mark.district


def run_command(*arguments, exit_code=0):
    result = subprocess.run(
        [*COMMAND, *map(str, arguments)], capture_output=True, text=True, timeout=TIMEOUT_S
    )
    assert result.returncode == exit_code, result.stdout + result.stderr
    return result


def parse_rows(text):
    return list(csv.DictReader(text.splitlines()))


def check_payments(process, genesis, keys, site_id, site_options):
    """The site posts 50.25 of collateral, which two of the four validators' owners record."""

    def record(validator, *options, exit_code=0):
        key_path = keys / f"validator-0{validator}.key"
        return run_command("payment", genesis, "--key", key_path, *options, exit_code=exit_code)

    def read_account():
        text = run_command("account", *site_options).stdout
        return text, Decimal(re.search(r"([\d.]+) .*deposited", text)[1])

    deposit, receipt = read_account()[1], ("--number", 1, "--received", f"{site_id}=50.25")
    assert "such as 1250.40" in record(0, "--number", 1, "--received", f"{site_id}=1,50", exit_code=2).stderr
    assert "has been collected" in record(0, "--number", 1, "--payout", f"{site_id}=1", exit_code=1).stderr
    assert ["has taken effect" in record(index, *receipt).stdout for index in range(2)] == [False, True]
    assert "taken effect already" in record(2, *receipt, exit_code=1).stderr
    while "after payment batch 1" not in (account := read_account())[0]:
        assert process.poll() is None
    assert account[1] == deposit + Decimal("50.25")
    assert "50.250000 paid" in run_command("statement", *site_options).stderr


def test_flagged_site_reads_its_statement_and_disputes_and_a_quorum_rules(tmp_path):
    district = District(tmp_path, Size(12, 4))
    site_id, output = district.scenario.sites[0].id, district.output_directory
    district.add_events(SiteAttack(at_minute=16, duration_minutes=3, sites=(site_id,), mode="meter_forge"))
    with district.start("--minutes", 1400) as process:
        try:
            read_until(process, "minute 45.")
            threading.Thread(target=process.stdout.read, daemon=True).start()
            genesis, keys = output / "genesis.json", output / "keys"
            site_options = (genesis, "--key", keys / f"site-0000-{site_id}.key")
            statement = run_command("statement", *site_options)
            rows = [row for row in parse_rows(statement.stdout) if row["line"] == "trade"]
            assert len(rows) >= 2 and all(row["amount"] == row["recomputed_amount"] for row in rows)
            case = re.search(
                r"meter_forgery against the site.*case (\d+), clears by ruling", statement.stderr
            )[1]

            dispute = ("--case", case, "--statement", "The gateway was misconfigured.")
            refusal = run_command("dispute", genesis, "--key", keys / "auditor.key", *dispute, exit_code=1)
            assert "flagged party's owner key" in refusal.stderr
            height = re.search(r"height (\d+)", run_command("dispute", *site_options, *dispute).stdout)[1]
            block_options = ("--key", keys / "validator-00.key", "--height", height)
            block = json.loads(run_command("read", "block", genesis, *block_options).stdout)
            assert {"case": int(case), "statement": dispute[-1], "sequence": mock.ANY} in [
                item["payload"] for item in block["entries"]
            ]
            assert "only validators" in run_command("read", "block", *site_options, exit_code=1).stderr

            deposit = re.search(r"(\d+)\.\d+ deposited", statement.stderr)[1]
            penalty = f"{int(deposit) // 2}.250000"
            ruling = (
                "--case",
                case,
                "--verdict",
                "site-liable",
                "--liable-site",
                site_id,
                "--penalty",
                penalty,
            )
            votes = [
                run_command("ruling", genesis, "--key", keys / f"validator-0{i}.key", *ruling)
                for i in range(3)
            ]
            assert ["is closed" in vote.stdout for vote in votes] == [False, False, True]
            while ",penalty," not in (statement := run_command("statement", *site_options)).stdout:
                assert process.poll() is None
            assert [row["amount"] for row in parse_rows(statement.stdout) if row["line"] == "penalty"] == [
                penalty
            ]
            assert f"case {case}, closed at height" in statement.stderr

            check_payments(process, genesis, keys, site_id, site_options)

            proof_options = ("--validator", 1, "--proof-file", tmp_path / "proof")
            assert len(parse_rows(run_command("read", "prices", *site_options, *proof_options).stdout)) == 96
            fingerprint = format_fingerprint(read_genesis_file(genesis).fingerprint)
            options = ("--genesis", genesis, "--fingerprint", fingerprint, "--compare", tmp_path / "proof")
            assert "OK: whole" in run_command("audit", output / "validators/validator-01", *options).stdout
        finally:
            process.terminate()


def test_finished_run_passes_and_each_altered_file_fails(tmp_path):
    district = District(tmp_path, Size(12, 4))
    assert district.run("--minutes", 20).returncode == 0
    output, report = district.output_directory, district.read_json("report.json")
    assert f"{len(report['solves'])} schedules, 1 billed intervals" in run_command("audit", output).stdout
    statement = run_command("statement", output, "--site", district.scenario.sites[3].id)
    assert {row["difference"] for row in parse_rows(statement.stdout)} == {"0.000000"}
    denied = run_command("read", "block", output, "--site", district.scenario.sites[3].id, exit_code=1)
    assert "only validators" in denied.stderr
    solve = report["solves"][0]
    rows = parse_rows(run_command("read", "schedule", output, "--height", solve["height"]).stdout)
    assert rows == parse_rows((output / "schedules/solve-0001.csv").read_text())

    log_name = max(output.glob("validators/validator-02/log-*")).relative_to(output)
    state_root = report["validators"][0]["state_root"].encode()
    for name, change, message in (
        (log_name, lambda data: data[: len(data) // 2], "TRUNCATED: first bad height"),
        ("schedules/solve-0002.csv", lambda data: data[:-1] + b"1\n", "solve-0002.csv: line"),
        ("prices/solve-0001.csv", lambda data: data.replace(b",0.", b",1.", 1), "solve-0001.csv: line 2 "),
        ("report.json", lambda data: data.replace(state_root, b"0" * 64), "`state_root`"),
        ("report.json", lambda data: data.replace(b'"published"', b'"failed"', 1), "`solves` differs"),
    ):
        copy = shutil.copytree(output, tmp_path / "copy", dirs_exist_ok=True)
        (copy / name).write_bytes(change((copy / name).read_bytes()))
        assert message in run_command("audit", copy, exit_code=1).stdout
