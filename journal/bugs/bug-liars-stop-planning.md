# Lying sites stopped all planning, and a real need was cut unseen

**Found by** the attack study, and by a review of the project's records.

**How it showed.** A draw beyond the metered range failed eight solves per site, so `false_shortage` with 40 attackers failed feasible solves. From the ninth
solve on, or at once without credit, a real need got a row below it that looked like any other, and paid the deviation fee. An energy centre's honest outage used up
the credit for its own draw.

**Cause.** A real need and a false one have the same bids. [Stakes](../infeasible-solves.md) split the harm between the two, and removed neither.

**Fix.** The district's requirements decide: values inconsistent with a site's meter history are refused.

- Stakes are gone. `market/solve/containment.py` plans up to four retries: without excesses, without the bids of suspended or unannounced sites, and without the
  ranges' margins. The last two restore the rules of 0.1.0 that its deleted tests assert.
- `adaptive` drifts too slowly for admission, which compares four answers, and made solves time out. As in 0.1.0, a site whose last answer contradicts its first is held, before any other retry.
  Its feasible failures had a second cause: a retry for a surplus limited all supply, so standby boilers could not end the shortage that followed. A reversed imbalance now lifts those limits.
- The margin is narrowed, and the site is not held, so that an honest site still signs a row that it can follow. A bid within the metered range stays no violation.
- A signed row at its draw limit is *cut*, in the row, the summary, the API and the dashboard. More draw there pays no fee. That cannot be abused for long: it takes a new peak
  on the meter, which raises the limit. A correction keeps the mark, and so do estimates, so late readings give the same bill.
- Losses no longer limit the draw of a site whose meter has shown more supply than draw.
- A silent site's return cancelled a failed solve's claim even if it changed nothing, so an accomplice made the lie free. Its row must now close the gap.

**Options that were dropped.**

| Option | Why |
| --- | --- |
| Publish the declared need, and charge the fee from it | A site without credit cannot bid its need at all, and a need for each interval would make every row larger. |
| Waive the whole fee of a cut interval | A shell bids its limit and draws nothing. |
| Hold every site that leaves its row without a request, as 0.1.0 did | An agent makes no request for a small change of its forecast, so a real outage could be published. It now sets the bid's notice at the infeasible price, and is never held by this rule. |
| Set that notice from a price of one unit of account | Every site of an ordinary run then set it. |
| Remove margins while the grid connection's agent is silent | It cut a works to 200 of 600 kW, where the repeated solve supplies all of it. |

**Results.** At 400 sites, `false_shortage` and `adaptive` with 10 and 40 attackers failed no solve, and under `false_shortage` the worst loss of an honest site fell from 4,781 to 253. All but `adaptive`
with 40 were measured before the rules against `adaptive`. So were most rows of the table at 100 sites; all with a failed solve were repeated, except `fake_outage` with 40. The whole table was not
repeated at 400 sites. Four honest runs of 24 sites, of three or four days, had no flag, penalty or failed solve.

**What remains.** The hold for an unannounced departure stops a broken program, and no liar that sets the notice. Within its metered range a liar can fail solves until its interval
is metered, and pays for each. A need within the history may not be refused, and it has the same entries, so no rule can end that. A need that fails solves is not cut, and
pays the fee on its old row.

**Cost.** A real need beyond the history is cut in the first solve of a shortage, whatever the collateral. Each such solve takes up to four more attempts. A row has one more field, and a solve keeps each site's first answer.
A program that withdraws supply with neither a notice nor a request is held at its last row.

**Tests.** `tests/market/test_containment.py`, `test_need_that_was_declared_and_metered_pays_no_deviation_fee`, `test_shell_fails_no_solve_whatever_its_credit`, `tests/audit/test_cut_rows.py`, and
`test_restart_and_first_standby_run_cost_no_round_and_change_no_schedule` with the default collateral.

What remains is a [limit of the design](../../docs/limits.md#a-false-need).

A cut could also [unbalance a held site's row](bug-cut-unbalances-held-row.md), which is fixed.
