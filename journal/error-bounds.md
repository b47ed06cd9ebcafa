# Corrections act on error bounds

**Problem.** A correction projected the power of a meter's last span, which is 4 s long after a boundary or a step. A sample that is 1 s old is then a quarter of the power, and a register in kWh is 900 kW.
[Stale samples](bugs/bug-stale-samples-start-corrections.md) started corrections below a limit. The special case for [coarse meters](bugs/bug-coarse-meters-start-corrections.md) prevented that, but hid real steps for a minute.

**Decision.** A card states each register's resolution and sample age, so a span bounds its power. The lower bound triggers a correction, and the middle sizes it. A surplus is returned once the upper bound shows it.

## Who computes the bounds

| Option | Width at 985 kW in whole kWh, after 60 s | Cost |
| --- | --- | --- |
| The ledger, from the last two readings | 120 kW | None |
| The ledger, over several readings | 120 kW, reached twice as fast | A history for each meter, and a rule for corrections within it |
| **The gateway, from all pairs of samples in the span** | 12 to 25 kW | Four numbers in a reading |

Only the gateway knows the second in which a register has changed. The ledger intersects the signed bounds with its own, so a false meter gains nothing by them.
Bounds that reach back beyond the previous reading would be tighter still. They were not built, because a small relief would leave them wrong until the gateway had noticed it.

## Sizing the relief

A plant steps up behind a limit of 1,000 kW, beside a battery of 500 kW. Each cell has the highest true mean in kW, and the mean and the largest needless relief in kWh, of six seeds. Exact meters end at 997 kW, with 0.8 kWh.

| | 700 + 600 kW, samples 1 s old | 700 + 600 kW, 1 kWh | 985 + 60 kW, 1 kWh | 985 + 500 kW, 1 kWh |
| --- | --- | --- | --- | --- |
| The middle of the bounds | 985; 11.2, 19.5 | 1,004; 10.0, 49.1 | 1,003; 1.3, 7.1 | 1,000; 0.7, 1.7 |
| At most twice the proved excess | 1,000; 7.7, 14.9 | 1,007; 1.8, 8.1 | 1,008; none | 1,009; none |
| The middle, and a surplus is returned | 999; 4.2, 17.5 | 1,004; 2.3, 8.1 | 1,008; none | 1,000; 0.7, 1.7 |
| The same, with half of the energy's error as a guard | 998; 3.7, 17.5 | 1,000; 2.6, 10.1 | 1,008; 0.7, 2.3 | 1,002; 0.3, 1.4 |
| **The same, and later corrections need not prove that error** | 998; 4.3, 17.5 | 995; 3.7, 10.1 | 995; 3.3, 6.5 | 1,002; 0.7, 1.4 |

Twice the proved excess needs no further rule, but each small relief makes the gateway measure again, and the limit loses. The last column needs 97% of the battery from the first second, so any delay decides it.
A surplus is returned only after a rough estimate. For exact meters that rule would only add a way to move money with a false reading.

## What failed

- A constant 998 kW was still corrected in half of the runs with registers of 100 Wh. A reading on a boundary is interpolated between two rounded values and rounded again, so its error is two units.
- With the declared age of 1 s, a step of 2% takes a minute to prove, although most samples are far newer than that. The gateway therefore detects steps with the jitter that it observes, and uses the declared age only for the bounds.
- A card's default allows a heat meter an hour between updates, and no heat step was ever planned. The gateway now lowers the age to twice the time between changes that it has seen.
- Widening the sites' cap by their samples' age would let a limit's false meter alone invent a third of the flow for a minute after each boundary. Only coarse meters widen it.
- On real processes, one return of a surplus followed another, since nobody needed the room and each return counted as a rough estimate. Allowing only one left up to 28 kWh of needless relief, so returns now end with the first that changes nothing.
- Sites in 10 kWh started 26 solves in half an hour with constant loads. Only the energy beyond a coarse meter's error now counts towards a solve, which leaves the three rolls.

## Cost

Samples that really are up to 1 s old still make drift noisy after each boundary: a constant load has 11 solves in half an hour instead of 3. A coarse or noisy meter signs up to five more readings after each boundary and step.
