import asyncio

import pytest
from msgspec import structs

from gridquorum.client import Client, Observer, QueueFullError, SiteClient, SubmitResult, Verifier
from gridquorum.client import client as client_module
from gridquorum.client import links as links_module
from gridquorum.client import outbox as outbox_module
from gridquorum.client import relay_monitor as relay_monitor_module
from gridquorum.client.links import create_validator_order
from gridquorum.protocol.authenticators import VOTE_TAG_SIZE, MacKey, hash_statement
from gridquorum.protocol.client_messages import ReadResult, Receipt
from gridquorum.protocol.encoding import encode, encode_vector32
from gridquorum.protocol.entries import MAX_DEFERRAL_MS, sign_entry
from gridquorum.protocol.errors import SafetyError, VerificationError
from gridquorum.protocol.merkle import Path
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.payloads import Bid, Reading, SolveRequest
from gridquorum.protocol.votes import VoteKind
from tests.client.fake_ledger import (
    FakeCluster,
    FakeLedger,
    create_genesis,
    create_key,
    fill_vector,
    forge_proof,
)
from tests.network.support import run_in_loop, wait_until

SITE = 1
KEY = create_key("site", SITE)


@pytest.fixture(autouse=True)
def shorten_timeouts(monkeypatch):
    monkeypatch.setattr(client_module, "MAINTENANCE_INTERVAL_S", 0.05)
    monkeypatch.setattr(relay_monitor_module, "MIN_LOSS_TIMEOUT_MS", 0)


def sign_solve_request(cluster, sequence):
    return sign_entry(SolveRequest(SITE, sequence), KEY, cluster.genesis.fingerprint)


async def start_site(cluster):
    """Return a connected client that answers every request, and the rounds that it has answered."""
    rounds = []

    def answer_request():
        if client.request is not None:
            solve = client.request.header.outcome.open_solve
            rounds.append(solve.round)
            bid = Bid(SITE, solve.solve, solve.round, encode_vector32(fill_vector(solve.round)))
            client.submit_bid(sign_entry(bid, KEY, cluster.genesis.fingerprint))

    client = SiteClient(Verifier(cluster.genesis), KEY, SITE, answer_request)
    await wait_until(lambda: cluster.get_subscription_count() == client.links.candidate_count)
    await flush_connections()
    return client, rounds


async def flush_connections():
    """Loopback data is readable as soon as it is written, so a few iterations of the loop deliver it all."""
    for _ in range(5):
        await asyncio.sleep(0.001)


async def run_round(cluster):
    cluster.ledger.open_round()
    cluster.announce()
    await flush_connections()


async def finalize_until(cluster, future):
    while not future.done():
        cluster.ledger.finalize()
        cluster.announce()
        await flush_connections()
    return future.result()


def test_sites_of_one_relay_scatter_over_the_other_validators():
    orders = [create_validator_order(31, create_key("site", site).public_key, 5) for site in range(130)]
    assert all(order[0] == 5 and sorted(order) == list(range(31)) for order in orders)
    assert len({order[1] for order in orders}) >= 27


def test_verifier_shares_headers_and_rejects_forgeries_and_forks():
    ledger = FakeLedger(create_genesis([1] * 4))
    header, verifier = ledger.open_round(), Verifier(ledger.genesis)
    assert verifier.verify_header(ledger.proofs[1]) is header
    assert verifier.verify_header(ledger.create_proof(structs.replace(header))) is header
    with pytest.raises(VerificationError):
        verifier.verify_header(forge_proof(ledger.proofs[1]))
    with pytest.raises(SafetyError, match="height 1"):
        verifier.verify_header(ledger.create_proof(forge_proof(ledger.proofs[1]).header))


@run_in_loop
async def test_site_bids_through_its_default_relay_only():
    cluster = await FakeCluster.start(7)
    client, rounds = await start_site(cluster)
    results = []
    client.on_bid_result = lambda entry, result: results.append((entry.payload.round, result))
    for _ in range(3):
        await run_round(cluster)
    cluster.ledger.publish()
    cluster.announce()
    await wait_until(lambda: client.row)
    assert rounds == [1, 2, 3]
    assert [len(validator.entries) for validator in cluster.validators] == [0, 3, 0, 0, 0, 0, 0]
    assert results == [(number, SubmitResult(number + 1, 0, None)) for number in rounds]
    assert (client.row.row.round, client.request, client.height) == (3, None, 4)


@run_in_loop
async def test_backlog_yields_only_the_latest_request_and_old_updates_change_nothing():
    cluster = await FakeCluster.start()
    client, rounds = await start_site(cluster)
    updates = [cluster.ledger.open_round() and cluster.ledger.create_update(SITE) for _ in range(3)]
    for update in (*updates, updates[0]):
        client.links.receive_frame(SITE, encode(update))
    await flush_connections()
    assert (rounds, client.height) == ([3], 3)


@run_in_loop
async def test_much_older_update_is_verified_only_if_it_has_a_new_row(monkeypatch):
    cluster = await FakeCluster.start()
    client, _ = await start_site(cluster)
    ledger, heights, verify_header = cluster.ledger, [], client.verifier.verify_header
    steps = (ledger.open_round, ledger.publish, ledger.finalize)
    old_updates = [advance_ledger() and ledger.create_update(SITE) for advance_ledger in steps]
    ledger.height = 999
    ledger.finalize()

    def record_height(proof, *arguments):
        heights.append(proof.header.context.height)
        return verify_header(proof, *arguments)

    monkeypatch.setattr(client.verifier, "verify_header", record_height)
    for update in (ledger.create_update(None), *old_updates):
        client.links.receive_frame(SITE, encode(update))
    assert (heights, client.row.row.site, client.height) == ([1000, 2], SITE, 1000)


def create_vote_tag(cluster, signer, statement, site_key=KEY):
    mac_key = MacKey(create_key("validator", signer), site_key.public_key, cluster.genesis.fingerprint)
    return mac_key.compute_tag(hash_statement(statement))[:VOTE_TAG_SIZE]


@pytest.mark.parametrize(
    ("fault", "is_accepted"),
    [
        (None, True),
        ("wrong tag of a signed vote", True),
        ("missing tag", False),
        ("other site", False),
        ("other signer", False),
        ("repeated signer", False),
        ("unknown signer", False),
        ("notarize votes", False),
        ("other header", False),
    ],
)
@run_in_loop
async def test_tag_replaces_only_the_signature_of_its_own_vote(fault, is_accepted):
    cluster = await FakeCluster.start()
    client, _ = await start_site(cluster)
    cluster.ledger.open_round()
    update = cluster.ledger.create_update(SITE)
    proof = forge_proof(update.proof) if fault == "other header" else update.proof
    statement, signatures = proof.certificate.statement, [bytes(64)] * 3
    if fault == "notarize votes":
        statement = structs.replace(statement, kind=VoteKind.NOTARIZE)
    signers = {"repeated signer": (0, 1, 1), "unknown signer": (0, 1, 4)}.get(fault, (0, 1, 2))
    tags = [create_vote_tag(cluster, signer, statement) for signer in signers]
    tags[2] = {
        "wrong tag of a signed vote": bytes(VOTE_TAG_SIZE),
        "missing tag": b"",
        "other site": create_vote_tag(cluster, 2, statement, create_key("site", 0)),
        "other signer": create_vote_tag(cluster, 3, statement),
    }.get(fault, tags[2])
    if fault == "wrong tag of a signed vote":
        signatures[2] = proof.certificate.signatures[2]
    certificate = structs.replace(proof.certificate, signers=signers, signatures=tuple(signatures))
    proof = structs.replace(proof, certificate=certificate)
    client.links.receive_frame(SITE, encode(structs.replace(update, proof=proof, vote_tags=b"".join(tags))))
    assert (client.request is not None, client.links.invalid_counts[SITE]) == (is_accepted, not is_accepted)


@pytest.mark.parametrize("forgery", ["header", "request", "other request", "other row", "receipt", "bytes"])
@run_in_loop
async def test_invented_data_is_dropped_and_its_validator_replaced(forgery):
    cluster = await FakeCluster.start()
    client, rounds = await start_site(cluster)
    entry = sign_solve_request(cluster, 1)
    result = client.submit(entry)
    cluster.ledger.publish()
    cluster.ledger.open_round()
    update, other = cluster.ledger.create_update(SITE), cluster.ledger.create_update(0)
    changes = {
        "header": {"proof": forge_proof(update.proof), "request": update.request},
        "request": {"request": structs.replace(update.request, leaf=other.request.leaf)},
        "other request": {"request": other.request},
        "other row": {"schedule_row": other.schedule_row},
        "receipt": {"receipts": (Receipt(entry.digest, Path(0, ())),)},
        "bytes": {"proof": b"garbage"},
    }[forgery]
    frame = encode(structs.replace(update, **{"request": None, "schedule_row": None, **changes}))
    client.links.receive_frame(SITE, frame)
    assert (client.request, client.row, result.done()) == (None, None, False)
    assert client.links.invalid_counts == {SITE: 1}
    await wait_until(lambda: rounds and len(client.links.connections) == 2)
    assert SITE not in client.links.connections
    assert (client.request.request.site, client.row.row.site) == (SITE, SITE)


@run_in_loop
async def test_disconnect_resends_unconfirmed_entries_through_a_standby():
    cluster = await FakeCluster.start()
    client, _ = await start_site(cluster)
    standby = cluster.validators[client.links.order[1]]
    cluster.validators[SITE].mode = "drop"
    client.submit(sign_solve_request(cluster, 1))
    await run_round(cluster)
    cluster.validators[SITE].listener.close()
    await wait_until(lambda: len(standby.entries) == 2)
    assert [type(entry.payload) for entry in standby.entries] == [Bid, SolveRequest]
    assert [subscription.is_relay for subscription in standby.subscriptions.values()] == [True]


@run_in_loop
async def test_standby_that_claims_to_act_as_the_relay_gains_one_copy_of_the_open_rounds_bid():
    cluster = await FakeCluster.start()
    client, _ = await start_site(cluster)
    standby = client.links.order[1]
    await run_round(cluster)
    frame = encode(structs.replace(cluster.ledger.create_update(SITE), is_acting_relay=True))
    for _ in range(3):
        client.links.receive_frame(standby, frame)
        client.links.receive_frame(standby, frame)
        await run_round(cluster)
    assert [len(cluster.validators[index].entries) for index in (SITE, standby)] == [4, 1]
    assert client.links.relay == SITE


@run_in_loop
async def test_silent_relay_gets_no_backlog_of_bids_while_a_standby_acts_for_it():
    cluster = await FakeCluster.start()
    client, _ = await start_site(cluster)
    standby = client.links.order[1]
    cluster.validators[SITE].mode = "hang"
    for _ in range(5):
        cluster.ledger.open_round()
        update = structs.replace(cluster.ledger.create_update(SITE), is_acting_relay=True)
        client.links.receive_frame(standby, encode(update))
        await flush_connections()
    assert [len(cluster.validators[index].entries) for index in (SITE, standby)] == [1, 5]


@run_in_loop
async def test_site_returns_to_its_default_relay_when_that_delivers_a_schedule():
    cluster = await FakeCluster.start()
    client, _ = await start_site(cluster)
    client.links.demote_relay()
    await run_round(cluster)
    client.links.receive_frame(SITE, encode(cluster.ledger.create_update(SITE)))
    assert client.links.relay != SITE
    cluster.ledger.publish()
    client.links.receive_frame(SITE, encode(cluster.ledger.create_update(SITE)))
    assert client.links.relay == SITE


@pytest.mark.parametrize("mode", ["hang", "drop", "withhold"])
@run_in_loop
async def test_site_reaches_the_only_honest_one_of_its_validators(mode):
    cluster = await FakeCluster.start(31)
    client, _ = await start_site(cluster)
    *faulty, honest = client.links.order[:11]
    for index in faulty:
        cluster.validators[index].mode = mode
    unheard_round_counts = []
    for _ in range(50):
        await run_round(cluster)
        unheard_round_counts.append(cluster.ledger.round - 1 - cluster.ledger.get_heard_round(SITE))
    assert max(unheard_round_counts) <= 8
    assert unheard_round_counts[-10:] == [0] * 10
    assert client.links.relay == honest


@run_in_loop
async def test_unreachable_standby_is_replaced(monkeypatch):
    monkeypatch.setattr(links_module, "UNREACHABLE_TIMEOUT_MS", 200)
    cluster = await FakeCluster.start()
    client, _ = await start_site(cluster)
    standby = client.links.order[1]
    cluster.validators[standby].listener.close()
    await wait_until(lambda: standby not in client.links.order[:2] and len(client.links.connections) == 2)
    assert client.links.relay == SITE


@run_in_loop
async def test_entries_are_finalized_in_order_with_their_verified_results():
    cluster = await FakeCluster.start()
    client = Client(Verifier(cluster.genesis), KEY, first_validator=2)
    entries = [sign_solve_request(cluster, sequence) for sequence in range(3)]
    cluster.ledger.rejections = {entries[1].digest: Reason.REPLAY, entries[2].digest: Reason.DUPLICATE}
    results = await finalize_until(cluster, asyncio.gather(*map(client.submit, entries)))
    assert [(result.rejection, result.is_saved) for result in results] == [
        (None, True),
        (Reason.REPLAY, False),
        (Reason.DUPLICATE, True),
    ]
    assert results[0].height < results[1].height < results[2].height
    assert [cluster.ledger.blocks[result.height].block.entries[0] for result in results] == entries


@run_in_loop
async def test_flight_whose_receipts_were_lost_is_resent_and_gets_its_verdicts():
    cluster = await FakeCluster.start()
    ledger, genesis, key = cluster.ledger, cluster.genesis, create_key("meter", SITE)
    client = Client(Verifier(genesis), key, first_validator=2)
    readings = (Reading(index, index, (1,) * 4, bytes(32)) for index in range(8))
    entries = [sign_entry(reading, key, genesis.fingerprint) for reading in readings]
    results = list(map(client.submit, entries))
    await finalize_until(cluster, results[0])
    await wait_until(lambda: len(ledger.pending) == 7)
    ledger.pending.remove(entries[2])
    saved_height = ledger.finalize().context.height
    ledger.rejections = {entry.digest: Reason.DUPLICATE for entry in entries}
    ledger.rejections[entries[2].digest] = Reason.REPLAY
    cluster.validators[2].connections[0].close()
    results = await finalize_until(cluster, asyncio.gather(*results))
    assert [result.is_saved for result in results] == [index != 2 for index in range(8)]
    for entry, result in zip(entries[1:], results[1:], strict=True):
        assert result.height > saved_height and result.rejection == ledger.rejections[entry.digest]
        assert ledger.blocks[result.height].block.entries[result.entry_index] == entry


@run_in_loop
async def test_copy_of_a_bid_does_not_count_as_saved():
    cluster = await FakeCluster.start()
    client = Client(Verifier(cluster.genesis), KEY)
    entry = sign_entry(Bid(SITE, 1, 1, encode_vector32(fill_vector(0))), KEY, cluster.genesis.fingerprint)
    for reason in (Reason.OUT_OF_BOUNDS, Reason.DUPLICATE):
        cluster.ledger.rejections = {entry.digest: reason}
        result = await finalize_until(cluster, client.submit(entry))
        assert (result.rejection, result.is_saved) == (reason, False)


@run_in_loop
async def test_sites_entries_avoid_a_relay_that_has_let_one_time_out(monkeypatch):
    monkeypatch.setattr(outbox_module, "RECEIPT_TIMEOUTS_S", (0.3,) * 3)
    cluster = await FakeCluster.start()
    client, _ = await start_site(cluster)
    cluster.validators[SITE].mode = "drop"
    entries = [sign_solve_request(cluster, sequence) for sequence in range(4)]
    await finalize_until(cluster, asyncio.gather(*map(client.submit, entries)))
    assert set(cluster.validators[SITE].entries) == {entries[0]}
    assert client.links.relay == SITE


@run_in_loop
async def test_client_with_a_dead_link_and_an_isolated_relay_tries_a_third_validator(monkeypatch):
    monkeypatch.setattr(outbox_module, "RECEIPT_TIMEOUTS_S", (0.05,) * 3)
    monkeypatch.setattr(links_module, "UNREACHABLE_TIMEOUT_MS", 200)
    cluster = await FakeCluster.start()
    isolated, dead, *_ = create_validator_order(4, KEY.public_key, None)
    cluster.validators[isolated].mode = "drop"
    cluster.validators[dead].listener.close()
    client = Client(Verifier(cluster.genesis), KEY)
    assert (await finalize_until(cluster, client.submit(sign_solve_request(cluster, 1)))).is_saved


@run_in_loop
async def test_timeouts_follow_the_site_count_of_verified_headers():
    cluster = await FakeCluster.start()
    client, header = Client(Verifier(cluster.genesis), KEY), cluster.ledger.finalize()
    grown = structs.replace(header, outcome_bytes=encode(structs.replace(header.outcome, site_count=40_000)))
    client.verifier.verify_header(cluster.ledger.create_proof(grown))
    client.submit(sign_solve_request(cluster, 1))
    await wait_until(lambda: cluster.ledger.pending)
    timeout_s = client.outbox._streams[KEY.public_key].timer.when() - asyncio.get_running_loop().time()
    assert timeout_s > MAX_DEFERRAL_MS / 1000


@pytest.mark.parametrize("mode", ["drop", "down"])
@run_in_loop
async def test_submit_only_client_fails_over_and_returns_to_one_connection(mode, monkeypatch):
    monkeypatch.setattr(outbox_module, "RECEIPT_TIMEOUTS_S", (0.05,) * 3)
    cluster = await FakeCluster.start(31)
    client = Client(Verifier(cluster.genesis), KEY)
    for index in client.links.order[:10]:
        cluster.validators[index].mode = mode
        if mode == "down":
            cluster.validators[index].listener.close()
    result = await finalize_until(cluster, client.submit(sign_solve_request(cluster, 1)))
    assert result.is_saved
    await wait_until(lambda: sum(len(validator.connections) for validator in cluster.validators) == 1)


@run_in_loop
async def test_client_whose_candidates_are_all_gone_tries_the_other_validators(monkeypatch):
    monkeypatch.setattr(links_module, "ISOLATED_TIMEOUT_MS", 50)
    cluster = await FakeCluster.start(4)
    order = create_validator_order(4, KEY.public_key, None)
    for index in order[:2]:
        cluster.validators[index].listener.close()
    client = Client(Verifier(cluster.genesis), KEY)
    assert (await finalize_until(cluster, client.submit(sign_solve_request(cluster, 1)))).is_saved
    assert client.links.relay in order[2:]


@run_in_loop
async def test_queue_is_bounded_and_closing_cancels_it(monkeypatch):
    monkeypatch.setattr(outbox_module, "MAX_QUEUED_COUNT_PER_KEY", 2)
    cluster = await FakeCluster.start()
    client = Client(Verifier(cluster.genesis), KEY)
    results = [client.submit(sign_solve_request(cluster, sequence)) for sequence in range(2)]
    with pytest.raises(QueueFullError):
        client.submit(sign_solve_request(cluster, 2))
    client.close()
    assert [result.cancelled() for result in results] == [True, True]


@run_in_loop
async def test_observer_gets_every_header_once_and_in_order():
    cluster = await FakeCluster.start()
    for validator in cluster.validators:
        validator.answer_read = lambda read, _: ReadResult(
            read.request_id, cluster.ledger.proofs[read.height]
        )
    headers, expected = [], [cluster.ledger.finalize() for _ in range(2)]
    observer = Observer(Verifier(cluster.genesis), create_key("auditor"), headers.append, first_height=1)
    cluster.validators[observer.links.order[0]].mode = "withhold"
    await wait_until(lambda: cluster.get_subscription_count() == 2)
    for is_pushed in (True, False, False, True, True):
        expected.append(cluster.ledger.finalize())
        if is_pushed:
            cluster.announce()
    await wait_until(lambda: len(headers) == 7)
    assert headers == expected
