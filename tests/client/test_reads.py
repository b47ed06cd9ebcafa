from copy import copy

import pytest
from msgspec import structs
from numpy.testing import assert_array_equal

from gridquorum.client import Reader, ReadError, Verifier
from gridquorum.client.links import create_validator_order
from gridquorum.market import Roster
from gridquorum.protocol.changes import AppliedChange, SiteExit
from gridquorum.protocol.client_messages import Query, Read, ReadResult
from gridquorum.protocol.encoding import encode_vector32
from gridquorum.protocol.entries import sign_entry
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.payloads import Bid, Reading
from gridquorum.protocol.units import HORIZON, INTERVAL_MS, PRICE_SCALE
from gridquorum.validator.reads import answer_read
from tests.client.fake_ledger import FakeCluster, create_key, fill_vector, forge_proof
from tests.network.support import run_in_loop

AUDITOR_KEY = create_key("auditor")


async def start_cluster():
    """Height 1 opens a solve, 2 holds a reading and two bids and publishes a schedule, and 3 is empty."""
    cluster = await FakeCluster.start()
    ledger, genesis = cluster.ledger, cluster.genesis
    for validator in cluster.validators:
        validator.answer_read = lambda read, key: answer_read(read, key, ledger, Roster(genesis))
    ledger.price = 0.25
    ledger.open_round()
    vector = encode_vector32(fill_vector(7))
    ledger.pending = [
        sign_entry(Reading(1, 0, (0, 0, 0, 0), bytes(32)), create_key("meter", 1), genesis.fingerprint),
        *(
            sign_entry(Bid(site, 1, 1, vector), create_key("site", site), genesis.fingerprint)
            for site in (0, 1)
        ),
    ]
    ledger.price = 0.5
    ledger.publish()
    ledger.finalize()
    return cluster


@run_in_loop
async def test_reads_return_the_value_with_its_height_and_proof():
    cluster = await start_cluster()
    reader = Reader(Verifier(cluster.genesis), AUDITOR_KEY)
    latest = await reader.read_header(validator=2)
    assert (latest.height, latest.validator, latest.proof) == (3, 2, cluster.ledger.proofs[3])
    assert_array_equal((await reader.read_prices(1)).value, PRICE_SCALE // 4)
    assert (await reader.read_schedule(1)).value is None
    schedule = (await reader.read_schedule()).value
    assert (schedule.summary.solve, [row.round for row in schedule.rows]) == (1, [1, 1, 0])
    assert (await reader.read_block(2)).value == cluster.ledger.blocks[2].block


@pytest.mark.parametrize(
    ("role", "indexes"), [("site", [0, 2]), ("owner", [0, 2]), ("meter", [0]), ("auditor", [])]
)
@run_in_loop
async def test_member_reads_only_its_own_entries(role, indexes):
    cluster = await start_cluster()
    reader = Reader(Verifier(cluster.genesis), create_key(role, 1))
    entries = cluster.ledger.blocks[2].block.entries
    assert (await reader.read_own_entries(2)).value == {index: entries[index] for index in indexes}
    with pytest.raises(ReadError, match="only validators and auditors"):
        await reader.read_block(2)


@run_in_loop
async def test_own_entries_exclude_one_that_a_relay_invented():
    cluster = await start_cluster()
    ledger, key = cluster.ledger, create_key("meter", 1)
    invented, rejected = (
        sign_entry(Reading(2, 0, (wh, 0, 0, 0), bytes(32)), key, district)
        for wh, district in ((999, bytes(32)), (5, cluster.genesis.fingerprint))
    )
    ledger.pending = [invented, rejected]
    ledger.rejections |= {invented.digest: Reason.BAD_SIGNATURE, rejected.digest: Reason.REPLAY}
    ledger.finalize()
    assert (await Reader(Verifier(cluster.genesis), key).read_own_entries(4)).value == {1: rejected}


@pytest.mark.parametrize(("height", "cause"), [(0, "genesis"), (4, "not finalized"), (3, "does not hold")])
@run_in_loop
async def test_unavailable_height_fails_with_its_cause(height, cause):
    cluster = await start_cluster()
    del cluster.ledger.blocks[2]
    with pytest.raises(ReadError, match=cause):
        await Reader(Verifier(cluster.genesis), AUDITOR_KEY).read_schedule(height)


FORGERIES = {
    "header": ("read_header", lambda result, _: {"proof": forge_proof(result.proof)}),
    "height": ("read_prices", lambda _, ledger: {"proof": ledger.proofs[1]}),
    "certificate": (
        "read_header",
        lambda result, ledger: {
            "proof": structs.replace(result.proof, certificate=ledger.proofs[1].certificate)
        },
    ),
    "schedule": ("read_schedule", lambda result, _: {"schedule_leaves": result.schedule_leaves[:-1]}),
    "block": ("read_block", lambda *_: {"batches": ()}),
    "entry": (
        "read_own_entries",
        lambda result, _: {"entries": (structs.replace(result.entries[0], leaf=result.entries[1].leaf),)},
    ),
}


@pytest.mark.parametrize("forgery", FORGERIES)
@run_in_loop
async def test_invented_answer_is_rejected_and_the_read_fails_over(forgery):
    cluster = await start_cluster()
    method, create_changes = FORGERIES[forgery]
    key = create_key("site", 1) if forgery == "entry" else AUDITOR_KEY
    liar, honest, *_ = create_validator_order(4, key.public_key, None)

    def answer_falsely(read, reader_key):
        result = cluster.validators[honest].answer_read(read, reader_key)
        return structs.replace(result, **create_changes(result, cluster.ledger))

    cluster.validators[liar].answer_read = answer_falsely
    reader = Reader(Verifier(cluster.genesis), key)
    results = [await getattr(reader, method)(2) for _ in range(2)]
    assert [(result.height, result.validator) for result in results] == [(2, honest)] * 2
    with pytest.raises(ReadError, match=f"validator {liar}"):
        await getattr(reader, method)(2, validator=liar)
    assert reader.invalid_counts == {liar: 2}


@run_in_loop
async def test_latest_read_skips_hung_stopped_and_lagging_validators():
    cluster = await start_cluster()
    hung, stopped, lagging, current = create_validator_order(4, AUDITOR_KEY.public_key, None)
    cluster.validators[hung].mode = "hang"
    cluster.validators[stopped].listener.close()
    answer = cluster.validators[current].answer_read
    cluster.validators[lagging].answer_read = lambda read, key: answer(
        structs.replace(read, query=Query.HEADER, height=1), key
    )
    reader = Reader(Verifier(cluster.genesis), AUDITOR_KEY, timeout_s=1)
    assert (await reader.read_header(validator=current)).height == 3
    assert (await reader.read_header(validator=lagging)).height == 1
    result = await reader.read_header()
    assert (result.height, result.validator) == (3, current)


@pytest.mark.parametrize("validator_count", [4, 7])
@run_in_loop
async def test_validators_that_are_cut_off_do_not_pin_the_latest_height(validator_count):
    cluster = await FakeCluster.start(validator_count)
    cluster.ledger.finalize()
    stale_ledger, roster = copy(cluster.ledger), Roster(cluster.genesis)
    cluster.ledger.finalize()
    stale_indexes = create_validator_order(validator_count, AUDITOR_KEY.public_key, None)[
        : validator_count // 3
    ]
    for index, validator in enumerate(cluster.validators):
        ledger = stale_ledger if index in stale_indexes else cluster.ledger
        validator.answer_read = lambda read, key, ledger=ledger: answer_read(read, key, ledger, roster)
    assert (await Reader(Verifier(cluster.genesis), AUDITOR_KEY).read_members()).height == 2


@pytest.mark.parametrize("role", ["owner", "site", "meter"])
@pytest.mark.parametrize(("exit_interval", "may_read"), [(-HORIZON - 1, True), (-HORIZON - 2, False)])
@run_in_loop
async def test_site_that_has_left_reads_no_later_row_but_its_own(role, exit_interval, may_read):
    """The fake ledger's blocks are in interval 0."""
    cluster = await start_cluster()
    roster = Roster(cluster.genesis, [AppliedChange(1, exit_interval * INTERVAL_MS, SiteExit(1))])

    def is_answered(query, key):
        return isinstance(
            answer_read(Read(1, query, None), key.public_key, cluster.ledger, roster), ReadResult
        )

    assert is_answered(Query.SCHEDULE, create_key(role, 1)) == may_read
    assert is_answered(Query.OWN_ENTRIES, create_key(role, 1)) and is_answered(
        Query.SCHEDULE, create_key(role, 0)
    )
