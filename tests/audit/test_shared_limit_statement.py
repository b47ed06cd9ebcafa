"""A member of a shared limit recomputes its final day, with an overrun and an hour without readings."""

from functools import cache

import pytest

from gridquorum.audit.copy_reader import CopyReader
from gridquorum.audit.statement import amounts
from gridquorum.client import Verifier
from gridquorum.protocol.bills import LineKind
from gridquorum.simulation.events import LoadStep
from tests.audit.ledgers import seal_run, write_copy
from tests.audit.statements import check_statement, read_site_statement
from tests.market_scenarios.district import District
from tests.market_scenarios.test_shared_limit import start_hub


@cache
def run_hub():
    district = start_hub(District, peak_kw=500)
    district.run_until(0.1)
    district.delay_readings("depot", 59.8, is_lost=True)
    district.run_until(75.1)
    district.delay_readings("works", 16)
    district.start_event(LoadStep, "works", market="electricity", delta_kw=300, duration_minutes=14.9)
    district.run_until(92)
    district.finish_day()
    return district, seal_run(district._simulation, district.blocks)


@pytest.mark.parametrize(("site", "kind"), [(0, LineKind.OVERRUN), (1, LineKind.UNMETERED)])
def test_statement_recomputes_the_lines_of_the_limit(tmp_path, monkeypatch, site, kind):
    district, ledger = run_hub()
    write_copy(tmp_path, ledger)
    reader = CopyReader(Verifier(ledger.genesis), district.keys.sites[site].owner, {0: tmp_path})
    statement = check_statement(reader, site)
    (amount,) = (float(row["amount"]) for row in statement.rows if row["line"] == kind.name.lower())
    assert amount == pytest.approx(district.sum_final_lines(district.site_ids[site], kind))
    assert amount > 50

    for name in ("charge_overruns", "charge_unmetered_room"):
        monkeypatch.setattr(amounts, name, lambda *arguments: 0 * arguments[-1])
    assert read_site_statement(reader, site)[1].differing_row_count == 1
