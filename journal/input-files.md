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

## Markets' own exports, and short forecasts

Replaying the files that users of other schedulers had reported showed that the reader was strict in the wrong places. It refused a
price export because of its time column, a forecast because of a cell in the past, and a whole day because one spot price was below a fixed export price.

| Question | Options | Choice |
| --- | --- | --- |
| Which column is the time? | A list of known names in each language; a required declaration; the first column of dates | The first column of dates, unless another is not named as an end, or names its zone. A list of names is never complete. |
| Is a time without an offset local? | Always; never; by its spelling | By its spelling. Databases write `2027-01-11 07:30` in UTC as often as in local time, so that stays refused. `11.01.2027 07:30` comes from a locale, and is read as local. |
| Day or month first? | Require a declaration; look for a day above 12; compare both readings | Compare. The wrong order spreads two consecutive days over a month. A file of one day is settled by the plan's date, since the other reading would not cover the plan anyway. |
| Is an hourly step in a quarter-hourly file a gap? | Always (before); never; by the length of the run | Four equal steps in a row are a spacing, and fewer are a gap. "Never" would have accepted three missing rows. |
| A unit in a column's name | Ignore; warn; convert | Convert prices, since `/MWh` has one meaning. Only warn for `kWh`, since a site may already correct it with `scale_kw` = 4. |
| A forecast that ends at midnight | Refuse (before); hold the last value; repeat the day before | An interval that the file lacks keeps its earlier forecast, then repeats the day before, and only then holds the last value. Holding would plan a whole night at the evening's price. |

A wrong guess: pairs of time columns looked like proof of a start and an end, because each row's second time is the next row's first. But an hourly
Dutch export with a local and a UTC column has the same pattern in winter. So the names decide, and not the values.

Refusing the id `a;=1+1;b` would have made a stored genesis unreadable, so its rows are quoted instead. That protects only a first column, which is where
every table has the id.

## Charging sessions and the peak charge

A session is a window with its own energy, so it shares the shiftable load's model. A peak charge needs one variable that bounds all intervals of a month,
but the local solver's rows link only consecutive intervals. A chain of equal copies of that variable keeps the band. A plan sees one day of a month, so on the
first day it would shed load at up to the whole monthly charge to lower a peak that a later day exceeds. `base_peak_kw` is therefore required, and has no default.
