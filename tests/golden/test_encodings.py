import json

from tests.golden import encodings


def test_encodings_and_digests_are_the_pinned_ones():
    """After an intended change, run `python -m tests.golden.regenerate`."""
    assert encodings.compute_vectors() == json.loads(encodings.PATH.read_text())
