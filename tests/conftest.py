"""Applies the markers `district` and `many_cores`, and loads the kernels."""

import importlib
import os

import hypothesis
import pytest

from gridquorum.config.process_settings import count_cores
from gridquorum.kernels import load_kernels
from gridquorum.site import agent  # noqa: F401

MANY_CORES_COUNT = 24

# The units run at the lowest priority, so an example's duration says nothing about the code.
hypothesis.settings.register_profile(
    "untimed", deadline=None, suppress_health_check=[hypothesis.HealthCheck.too_slow]
)
hypothesis.settings.load_profile("untimed")


def pytest_sessionstart():
    """Compile before any test's timeout starts."""
    for module in ("validator.hosting.process", "site.agent_core"):
        importlib.import_module(f"gridquorum.{module}")
    load_kernels()


def pytest_collection_modifyitems(items):
    items.sort(key=lambda item: item.get_closest_marker("district") is not None)


def pytest_runtest_setup(item):
    core_count = count_cores()
    if item.get_closest_marker("many_cores") and core_count < MANY_CORES_COUNT:
        pytest.skip(f"needs {MANY_CORES_COUNT} cores; this machine has {core_count}")
    if item.get_closest_marker("many_cores") and "PYTEST_XDIST_WORKER" in os.environ:
        pytest.skip("must run alone: use `pytest -m many_cores` without --numprocesses")
