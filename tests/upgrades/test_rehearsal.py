import pytest

from tests.upgrades.district import LiveDistrict
from tests.upgrades.installations import DIRECTLY_UPGRADABLE_RELEASES
from tests.upgrades.rehearsal import KILLED, Rehearsal

pytestmark = pytest.mark.district


@pytest.mark.parametrize("release", DIRECTLY_UPGRADABLE_RELEASES)
def test_running_district_upgrades_twice(tmp_path, release):
    (root := tmp_path / "district").mkdir()
    with LiveDistrict(root, site_count=3, validator_count=4, agent_process_count=3) as district:
        rehearsal = Rehearsal(tmp_path, district, release)
        rehearsal.found_district(meter_period_s=0.5, min_round_count=100)
        rehearsal.upgrade_to_current_release()
        checked, earlier = [KILLED, rehearsal.down], [rehearsal.first, rehearsal.current]
        assert len(rehearsal.check_ledger(rehearsal.current, earlier[:1], checked)) == 1
        rehearsal.upgrade_to_next_release()
        assert rehearsal.check_readings() > 0
        assert len(rehearsal.check_ledger(rehearsal.next, earlier, checked)) == 2

        # The new rule is in force: a proposal may be open for one day only.
        config, proposal = root / "auditor/auditor.toml", root / "limits.proposal"
        district.run(
            rehearsal.next, "member", "propose", "leave", config, "--site", "site-1", "--output", proposal
        )
        approval = ("member", "approve", config, proposal, "--key", root / "validator-0/owner.key", "--yes")
        assert "expiry is too far ahead" in district.run(rehearsal.next, *approval, exit_code=1)

        output = district.run(rehearsal.current, "read", "prices", config, exit_code=1)
        assert "this process needs the later release" in output
        output = district.run(
            rehearsal.current, "audit", root / "validator-0/data", *district.trust_options, exit_code=2
        )
        assert "need rules version" in output
