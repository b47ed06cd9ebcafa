"""Whatever a validator sends, a client raises only its declared errors, and believes nothing invented."""

import asyncio
from collections import Counter
from random import Random

import pytest

from gridquorum.client import Observer, ReadError, Verifier
from gridquorum.client.verifying_reader import VerifyingReader
from gridquorum.protocol.client_messages import Query, Read, ReadResult
from gridquorum.protocol.encoding import decode, encode
from gridquorum.validator.reads import answer_read
from tests.fuzz.strategies import count_examples
from tests.simulator.adversaries.mutator import mutate_frame
from tests.simulator.checkers.progress import SOLVE_TIMEOUT_MS, wait_until
from tests.simulator.cluster import Settings, start_cluster
from tests.simulator.district import get_key
from tests.simulator.host import Host
from tests.simulator.scripting import run_to_height
from tests.simulator.timing.outage import MeteredSite
from tests.simulator.timing.timed_site import connect_sites

READ_METHOD_NAMES = [name for name in vars(VerifyingReader) if name.startswith("read_")]


class MutatingReader(VerifyingReader):
    def __init__(self, cluster, key):
        super().__init__(Verifier(cluster.genesis), key.public_key)
        self.is_mutating = False
        self._node, self._random = cluster.hosts[0].node, cluster.random

    async def _request(self, validator, query, height):
        node = self._node
        reader_key = get_key("operator", 0).public_key if query is Query.BLOCK else self._public_key
        answer = answer_read(Read(0, query, height), reader_key, node.store, node.roster)
        return decode(mutate_frame(encode(answer), self._random), ReadResult) if self.is_mutating else answer


class MutatingRelay(Host):
    """Sends a mutation to its clients' handlers before each message, so that no client leaves it unread."""

    def send_to_client(self, session, message):
        links = session.client._handler._links
        links._move, move = lambda *_: None, links._move
        for _ in range(count_examples(400) // 100):
            links.receive_frame(self.index, mutate_frame(encode(message), self.cluster.random))
        links._move = move
        super().send_to_client(session, message)

    def _receive_answer(self, node, session, frame):
        """It may answer a mutated witness request, which is no fault of the client."""


@pytest.fixture(scope="module")
def cluster():
    with start_cluster(Settings(), Random(0)) as cluster:
        while not (cluster.ledger.height and cluster.ledger.headers[cluster.ledger.height].outcome.bills):
            run_to_height(cluster, cluster.ledger.height + 20)
        yield cluster


@pytest.mark.parametrize("method_name", READ_METHOD_NAMES)
def test_mutated_read_result_is_refused_or_proves_the_same(cluster, method_name):
    async def read_mutations():
        reader, outcomes = MutatingReader(cluster, get_key("site", 1)), Counter()
        read, top_height = getattr(reader, method_name), cluster.hosts[0].node.store.height
        for _ in range(count_examples(100)):
            height, reader.is_mutating = top_height - cluster.random.randrange(8), False
            expected, reader.is_mutating = await read(height, 0), True
            try:
                verified = await read(height, 0)
            except ReadError:
                outcomes["refused"] += 1
            else:
                assert verified.proof.header == expected.proof.header
                # A validator can omit entries, and send fewer headers.
                if method_name not in ("read_own_entries", "read_headers", "read_members"):
                    assert repr(verified.value) == repr(expected.value)
        return outcomes

    assert asyncio.run(read_mutations())["refused"]


def test_mutated_updates_change_nothing_that_a_site_or_an_observer_believes():
    settings = Settings(host_class=MutatingRelay, site_class=MeteredSite)
    with start_cluster(settings, Random(0)) as cluster, connect_sites(cluster):
        headers, sites = [], cluster.sites
        Observer(Verifier(cluster.genesis), get_key("operator", 0), headers.append, first_height=1)
        for site in sites:
            site.run_meter(500)
        wait_until(
            cluster,
            "every site has a row and receipts",
            SOLVE_TIMEOUT_MS,
            lambda: all(
                site.client.row and len(site.results) > 6 and site.results[5].done() for site in sites
            ),
        )
        assert headers and headers == list(cluster.ledger.headers.values())[: len(headers)]
        for site in sites:
            assert site.client.links.invalid_counts
            row = site.client.row
            assert (
                encode(row.row)
                in cluster.hosts[0].node.store.read_documents(row.header.outcome.schedule.height)[0]
            )
            assert site.results[5].result().is_saved
