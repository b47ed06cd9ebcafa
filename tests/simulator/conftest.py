from contextlib import ExitStack
from random import Random

import pytest

from tests.simulator.cluster import Settings, start_cluster


@pytest.fixture
def create_cluster():
    with ExitStack() as stack:

        def create(seed=0, **settings):
            cluster = stack.enter_context(start_cluster(Settings(**settings), Random(seed)))
            cluster.network.connect_all()
            return cluster

        yield create
