"""What a restart has to execute again, while one solve follows another without a pause."""

import pytest

from gridquorum import market
from gridquorum.market.solve import triggers
from gridquorum.market.transition import sealing
from tests.market.district import District


@pytest.fixture(autouse=True)
def keep_solve_due(monkeypatch):
    monkeypatch.setattr(triggers, "_get_request_time_ms", lambda state, time_ms, boundary_ms: time_ms)


def count_checkpoints(district, solve_count):
    """Return how many of the solves after the first have a checkpoint just before them."""
    district.run_solve()
    count = 0
    for _ in range(solve_count):
        district.commit()
        if district.transition.is_checkpoint:
            count += 1
            assert market.get_due_time_ms(district.state) <= district.time_ms
            district.commit()
        assert market.get_open_round(district.state) is not None
        district.run_solve()
    return count


@pytest.mark.parametrize("block_count", [0, 1, 3])
def test_due_checkpoint_delays_the_next_solve_by_one_block(block_count):
    assert count_checkpoints(District(checkpoint_block_count=block_count, min_round_count=5), 4) == 4


def test_large_blocks_make_a_checkpoint_due_earlier(monkeypatch):
    parameters = {"checkpoint_block_count": 10_000, "min_round_count": 20}
    assert count_checkpoints(District(**parameters), 3) == 0
    monkeypatch.setattr(sealing, "CHECKPOINT_ENTRY_COUNT", 100)
    assert count_checkpoints(District(**parameters), 3) == 3
