import json
from pathlib import Path

from tests.golden import encodings

PATH = Path(__file__).with_name("permanent_encodings.json")


def test_permanent_encodings_and_digests_never_change():
    """Digests and signatures that users hold cover these, so no rules version may change them."""
    expected, actual = json.loads(PATH.read_text()), encodings.compute_vectors()
    assert {"Genesis", "Header", "Reading", "entry digest"} <= expected.keys()
    assert {name: actual[name] for name in expected} == expected
