from gridquorum.protocol.client_messages import Subscribe
from gridquorum.validator.sessions import SessionTable


def create_table(relay_sites):
    """Client 0 is the relay's, and the others are standbys'. Each client's name is its site's index."""
    table = SessionTable(relay_sites)
    for site in range(100):
        table.set_subscription(site, Subscribe(site, site == 0), rank=min(site, 3))
    return table


def test_standby_session_is_visited_only_for_an_unserved_site_or_a_receipt():
    table = create_table(set())
    assert list(table.select_receivers([])) == [0]
    table.await_receipt(7, b"digest")
    assert list(table.select_receivers([5, 200])) == [0, 7, 5]
    table[7].awaited_digests.clear()
    assert list(table.select_receivers([])) == [0]


def test_site_is_relayed_until_its_last_session_of_rank_0_has_gone():
    relay_sites = set()
    table = create_table(relay_sites)
    table.set_subscription("second", Subscribe(0, True), rank=0)
    table.set_subscription(4, Subscribe(4, False), rank=0)
    table.close_session(0)
    assert (relay_sites, list(table.select_receivers([]))) == ({0, 4}, ["second", 4])
    table.set_subscription("second", Subscribe(0, False), rank=1)
    assert (relay_sites, list(table.select_receivers([]))) == ({4}, [4])


def test_closed_session_gets_nothing_and_is_not_reopened_by_a_late_entry():
    table = create_table(set())
    table.await_receipt(7, b"first")
    table.close_session(7)
    table.await_receipt(7, b"second")
    assert 7 not in table and list(table.select_receivers([7])) == [0]


def test_standbys_are_listed_by_their_latest_subscription():
    table = SessionTable(set())
    for site in range(5):
        table.set_subscription(site, Subscribe(site, site == 0, tuple(range(site))), rank=site)
    table.set_subscription(4, Subscribe(4, False, (7, 7)), rank=1)
    table.set_suspended(2, True)
    table.close_session(1)
    assert [client for client, _ in table.list_standbys(2)] == [4, 2]
