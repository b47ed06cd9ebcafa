"""A statement recomputes an interval whose first trade is a baseline, which no schedule shows."""

import pytest

from gridquorum.audit.copy_reader import CopyReader
from gridquorum.client import Verifier
from tests.audit.ledgers import seal_run, write_copy
from tests.audit.statements import check_statement
from tests.market.test_unplanned_intervals import start_district, start_step


@pytest.mark.parametrize(("kind", "delta_kw"), [("grid", 220), ("feeder", 220)])
def test_statement_recomputes_an_interval_with_a_baseline(tmp_path, kind, delta_kw):
    district = start_district(kind)
    district.run_until(2)
    assert start_step(district, delta_kw)
    district.run_until(19)
    district.finish_day()
    ledger = seal_run(district._simulation, district.blocks)
    write_copy(tmp_path, ledger)
    for site, keys in enumerate(district.keys.sites):
        check_statement(CopyReader(Verifier(ledger.genesis), keys.owner, {0: tmp_path}), site)
