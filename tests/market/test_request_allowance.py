"""Routine requests for a solve leave a reserve for a site's outage, which no site can use to get more."""

from gridquorum.market.membership.declarations import REQUEST_PERIOD_MS, SiteDeclarations, limit_request_rate
from gridquorum.protocol.genesis import Bounds
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.payloads import SolveRequest
from tests.market.district import District


def test_urgent_requests_are_accepted_after_the_routine_ones_are_used_up():
    district = District()
    for sequence, is_urgent in enumerate([False] * 7 + [True] * 3, 1):
        district.commit([district.sign(SolveRequest(0, sequence, None, is_urgent), 0)])
        expected = [Reason.RATE_LIMITED] if sequence in (7, 10) else []
        assert [item.reason for item in district.outcome.rejections] == expected


def test_urgent_requests_have_the_same_long_run_rate():
    standing, accepted_count = SiteDeclarations((Bounds(0, 0),) * 2), 0
    for time_ms in range(0, 20 * REQUEST_PERIOD_MS + 1, 60_000):
        standing, reason = limit_request_rate(standing, time_ms, is_urgent=True)
        accepted_count += reason is None
    assert accepted_count == 8 + 20
