from contextlib import ExitStack
from random import Random

import pytest

from tests.simulator.cluster import Settings, start_cluster


@pytest.fixture
def create_cluster():
    with ExitStack() as stack:

        def create(**settings):
            cluster = stack.enter_context(start_cluster(Settings(**settings), Random(0)))
            cluster.network.connect_all()
            return cluster

        yield create
