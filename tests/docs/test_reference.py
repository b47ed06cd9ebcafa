"""The reference must name every command and parameter, and have the constants of the code."""

import re
from pathlib import Path

from typer.main import get_command

from gridquorum.cli.main import app
from gridquorum.protocol.parameters import (
    BillingParameters,
    MarketParameters,
    MeteringParameters,
    SharedLimitParameters,
)
from tests.docs import constants

REFERENCE_NAMES = set(
    re.findall(r"`([\w -]+)`", (Path(__file__).parents[2] / "docs" / "reference.md").read_text())
)
# Two tables, and two values that follow from a charter's top-level keys.
INDIRECT_NAMES = {"metering", "billing", "account_unit_exponent", "currency"}


def test_reference_names_every_command():
    assert set(get_command(app).commands) - REFERENCE_NAMES == set()


def test_reference_names_every_parameter():
    records = (MarketParameters, MeteringParameters, BillingParameters, SharedLimitParameters)
    assert {
        name for record in records for name in record.__struct_fields__
    } - REFERENCE_NAMES == INDIRECT_NAMES


def test_constants_are_current():
    assert constants.PAGE_PATH.read_text() == constants.generate_page(), "run python -m tests.docs.constants"
