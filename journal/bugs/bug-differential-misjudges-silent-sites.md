# The differential misjudged districts with silent sites

**Found by:** `python -m tests.oracle.differential --plant random --fault silent --first-seed 7101 --districts 24 --solves 8 --max-sites 14`. No test ran that fault.

| Report | Evidence | Cause |
| --- | --- | --- |
| 7120: eight false failures | The standby generator is silent. HiGHS finds a plan with the other two silent sites held, and proves that none exists with the generator held, even if all three draw no electricity. | The comparison let silent sites take any power. It now holds them at rows that the driver derives itself. |
| 7123: broken batch runs | The extra set-points begin in the plan's last interval, where the next window opens. They belong to the following plan of local control. | The driver gave a site without a bid no row. It now follows its held row, as an agent does. The rule is unchanged. |
| 7121: 6.3% above the bound | It is 6.5% without the fault. | [The rounding](bug-rounding-misses-cost-target.md), which is still open. |

The corrected driver then led to [a wrong answer of the local solver](bug-unchecked-piqp-answer.md#a-store-that-is-empty-but-for-rounding), in seed 7111.

**Not compared.** The driver stops at a retry. If it goes on in 7120, the second retry publishes after 20 s of simulated time. Its [cut rows](../../docs/threat-model.md#infeasible-solves) leave no room for one batch, so that site's bid has no run.
An agent's `follow_row` restores the whole run beyond the row. The driver's `adopt_plan` does not.

**The other faults,** each on five districts of four solves: `random` and `parks` with seeds 931001 to 931005 and 931011 to 931015, and `generated` with the first five. The seeds follow the table's order. HiGHS had 0.7 s.
No set-point, row, limit or certificate was wrong.

| Fault | Published | Worst cost above the bound | Rounds / convex |
| --- | --- | --- | --- |
| `missing` | 20 | 2.5% | 1.6 |
| `late` | 20 | 3.3%, where HiGHS's own plan has up to 2.5% | 1.9 |
| `grid` | 20 | 0.6% | 1.2 |
| `stalling` | 16 | 11.4%, in a provisional plan around a held grid connection; 0.0% without the fault | 3.5 |
| `restarting` | 20 | 2.3% | 1.8 |

In the four failures, a park's grid connection had stalled, and HiGHS finds no plan around its last row. The driver signs no offer for it, so this is [a known limit](bug-silent-grid-beside-shiftable-load.md).

**Test:** `tests/oracle/test_silent_sites.py`.
