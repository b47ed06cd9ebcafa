# Input files, generated districts and the oracle

Times are from one core of a shared AMD EPYC virtual machine, whose load moved them by up to a factor of two.

## Reading profiles

**Problem.** Profiles come from spreadsheets. A wrong value that loads is worse than a refusal, because the
site then signs bids from it. The test set was 15 files modelled on faults reported against other energy
schedulers, and 118 mechanically re-saved variants of two profile files and a `scenario.toml`.

| Question | Options | Choice and reason |
| --- | --- | --- |
| Delimiter | `csv.Sniffer`; the one that yields a `timestamp` header cell | The second. Counting characters cannot tell decimal commas from delimiters. The header settles it, and skips titles for free. |
| Encoding | Statistical detection; byte-order mark, else UTF-8 | One `webencodings.decode` call. In CSV, bad bytes are replaced: in a title that is harmless, and in a used name or number it causes an error. TOML is strict, as a damaged `id` would load. |
| Decimal mark | By delimiter; by cell; by file | By file, from the first mark that cannot be a thousands separator. By cell reads `1,500` as 1.5 in a file of points. A lone `1.500` among decimal commas is refused, since it may be typed or formatted. |
| No offset | Local time; UTC; refuse | Accept only where the two readings agree. Either guess is silently an hour off all summer. |
| Row of units | Skip; refuse | Refuse. It may say `%` or `per MWh`, and skipping it would hide that. |
| Day-first dates | Guess; infer from continuity; refuse | Refuse, naming the format. Spreadsheets leave timestamps with an offset as text, so these are rare. |

**A wrong first version.** It dropped empty trailing cells from any row. With an empty `notes` column at the
end, a stray `0,53` then shifted the row by one column and still loaded. Now all rows must have one width.

**Result.** All 15 files give their expected result. No variant is misread. The refusals are damaged content,
a row of units, and TOML that its specification forbids. 30,000 randomly damaged files raised nothing but
`InputError`.

## Speed of `scenario check`

4,000 sites and 366 days: 2.6 MB of TOML and 14.6 MB of CSV.

- `tomllib` took 0.55 to 1.09 s and `tomli` 0.22 to 0.40 s (three alternating runs). `tomllib` also spent
  5.5 s on one 40 kB dotted key, which `tomli` refuses in 1.5 ms. We use `tomli`.
- Checking every device in every interval would be 490 million values. Column extremes are cached, and a
  site is evaluated per interval only if they leave a violation possible. All site checks take 0.3 s under
  the profiler.
- Every command that imported numpy started 32 OpenBLAS threads, which spun for 2 to 3 s of CPU time in a command
  of 0.6 s. They are now limited to one.
- A year with 850 columns (198 MB, 30 million cells) took 13 s of CPU time and 550 MB on a busy machine, so the time
  stays linear in the cells. A third of it is `float`.
- `scenario generate` took 1.9, 2.9, 2.7 and 4.7 s for 400 and 4,000 sites with 3 days, and with 366. That machine had
  no bytecode cache, which cost 0.9 s. `tomli_w` and the formatting of numbers are the largest parts.
- The rest is `csv` and `float`. This is not on the path of a solve, so we stopped there.

## Generated districts

A district whose only heat source is the energy centre cannot balance when that site is silent. Making every
heat load curtailable would fix that, but adds 96 variables to most sites' local steps and is not how
buildings behave. Instead the hospital and the largest factories have standby plant sized from the generated
demand.

Checked centrally on 164 districts (4 to 400 sites, four seasons, up to eight seeds): all were feasible, also
with the energy centre held at zero, which cost 2% to 60% more, and on the coldest day with it held at the
first day's plan. The import limit bound in every first plan, at 400 sites in 34 to 39 intervals. One
4,000-site district was feasible too.

## The oracle

**Clarabel was wrong while reporting success.** The first model, in kW and kWh, matched every two-site
reference cost. On a 400-site district with a known optimum of 313,860.41 it did not:

| Model | Cost | Time |
| --- | --- | --- |
| In kW, default settings with `qdldl` | 314,658.67 | 19 s |
| ... with `faer` instead | 314,637.88 | 21 s |
| ... `qdldl` without iterative refinement | 316,004.41 | 11 s |
| Variables scaled by their bounds, rows by their largest entry | 313,860.41 | 2.3 s |
| ... without refinement, regularization 1e-10 | 313,860.41 | 1.5 s |

The error of 0.25% exceeded the 0.1% that the oracle exists to check, in the direction that would pass bad
schedules. Our guess that the factorization was the slow part was wrong: scaling fixed both. One 4,000-site
solve takes 76 s.

**A schedule's cost.** A schedule holds only net draws, so each site's cheapest set-points are recovered by
another solve. Rows are rounded to 1 W and may be just outside the feasible set. A free band of 2 W would
lower the cost in the schedule's favour, and a penalty on the sum of deviations could gather a window's
rounding into one interval. The model therefore penalizes the largest deviation. On rounded optimal
schedules it finds at most 0.6 W and a cost gap below 0.001%.

These programs have almost no interior. At tolerance 1e-10 a third ended `AlmostSolved`, and one in 1,600
failed under both of the first two solver settings. We ask for 1e-9, accept 1e-8, and retry with other
regularizations; none of 14,000 then failed.
