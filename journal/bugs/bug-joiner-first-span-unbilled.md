# A new site's energy up to its next reading was not billed

**Found by** the operator tester, a model.

**How it showed.** A site whose meter ran before its approval was billed 3.3 of its first 5 kWh. Its feeder's members paid the rest as a loss. A quarter-hourly meter lost up to 15 minutes.

**Cause.** Every reading from before the join was rejected, so the first span began at the next one.

**Fix.** A reading from up to 15 minutes before the join is accepted as the base, without a check against earlier registers. The span across the join is billed by its share of time after it.

**Cost.** One more column per meter. That one span is interpolated, so a load that starts at the join is still billed only in part.

**Test.** `tests/membership/test_first_span.py`.
