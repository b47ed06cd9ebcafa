"""Each limit of docs/limits.md names a test that exists and is not expected to fail."""

import re

import pytest

from tests.docs.pages import ROOT

_, *LIMITS = (ROOT / "docs" / "limits.md").read_text().split("\n### ")
DECORATED_TEST = re.compile(r"\n\n\n((?:@.*\n(?:[ )].*\n)*)*)(?:async )?def (test_\w+)")


@pytest.fixture(scope="module")
def passing_test_names():
    return {
        name
        for path in (ROOT / "tests").rglob("test_*.py")
        for decorators, name in DECORATED_TEST.findall(path.read_text())
        if not re.search("known_bug|xfail|skip", decorators, re.IGNORECASE)
    }


@pytest.mark.parametrize("section", LIMITS, ids=lambda section: section.partition("\n")[0])
def test_limit_names_passing_tests(section, passing_test_names):
    names = set(re.findall(r"`(test_\w+)`", section))
    assert names and names <= passing_test_names
