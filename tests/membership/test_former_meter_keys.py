"""A quorum can revoke the meter key of a site that has left."""

from gridquorum.protocol.changes import KeyReplacement, SiteExit
from gridquorum.protocol.outcome import Reason
from tests.membership.changing_district import ChangingDistrict
from tests.membership.test_terms import apply_change


def test_key_is_revoked_only_after_the_exit_and_then_neither_connects_nor_reports():
    district = ChangingDistrict()
    district.run_intervals(1)
    revocation = KeyReplacement(key := district.members.sites[1].meter.key, None)
    assert district.list_reasons(district.sign_approvals(revocation)) == [Reason.INVALID_CHANGE] * 3
    apply_change(district, SiteExit(1))
    district.sites.remove(1)
    district.run_solve()
    assert district.state.is_client(key)
    apply_change(district, revocation)
    assert not district.state.is_client(key) and key not in district.state.metering.meter_by_key
