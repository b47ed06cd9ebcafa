"""Marks the tests of the bugs that the README lists as known issues."""

import pytest


def mark_known_bug(reason):
    """The test must fail by an assertion, so that neither a fix nor a broken test goes unnoticed."""
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
