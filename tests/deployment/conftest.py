import pytest

from tests.deployment import founders


@pytest.fixture
def root(tmp_path):
    """A founded district in which nothing runs yet."""
    founders.create_cards(tmp_path)
    founders.create_genesis(tmp_path)
    return tmp_path
