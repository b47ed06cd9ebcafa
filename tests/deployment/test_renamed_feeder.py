from tests.deployment.founders import run_command


def test_card_with_another_name_makes_no_new_owner_key(tmp_path):
    run_command("card", "meter", tmp_path / "meter", "--serial", "M-1", "--electricity-kw", 100)
    command = "card", "feeder", tmp_path / "feeder", "--meter-card", tmp_path / "meter/M-1.meter.card"
    run_command(*command, "--name", "north")
    (key_path := tmp_path / "feeder/owner.key").unlink()
    assert "put the key back" in run_command(*command, "--name", "south", exit_code=2)
    assert not key_path.exists()
