"""Gives each scenario its district, and compares the transcript once its assertions have passed."""

import os
import re
from pathlib import Path

import pytest

from tests.market_scenarios.district import District
from tests.market_scenarios.transcript import check_transcript

TRANSCRIPT_DIRECTORY = Path(__file__).with_name("transcripts")


def get_scenario_name(item):
    name = re.sub(r"[^\w-]+", "_", item.name.replace("[", "-")).strip("_")
    return f"{item.path.stem.removeprefix('test_')}/{name.removeprefix('test_')}"


@pytest.fixture
def districts():
    return []


@pytest.fixture
def start_district(districts):
    """Takes the arguments of `District`. A scenario may start several, to compare them."""

    def start_district(*sites, **keys):
        districts.append(District(*sites, **keys))
        return districts[-1]

    return start_district


@pytest.hookimpl(wrapper=True)
def pytest_runtest_call(item):
    try:
        result = yield
    finally:
        districts = item.funcargs.get("districts", [])
        lines = [line for district in districts for line in ("", *district.lines)][1:]
        item.add_report_section("call", "stdout", "\n".join(lines))
    if districts:
        path = TRANSCRIPT_DIRECTORY / f"{get_scenario_name(item)}.txt"
        check_transcript(path, lines, os.environ.get("GRIDQUORUM_REWRITE") == "1")
    return result
