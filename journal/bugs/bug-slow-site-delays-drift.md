# With one slow site, drift was planned only after more than 60 s

**Found by:** a tester, a model, on real processes.

**Symptom:** With one slow large site, a load step was re-solved after 69 to 89 s. In one process, a grid agent that took 3 to 4.5 s gave up to 104 s.

**Cause:** Drift waits for the open solve, and each solve with such a site could last 57 s. The repeats of overdue solves kept one open for minutes.

**Fix:**
- A repeat fails as `superseded` as soon as any other solve is due, which the same block opens.
- Once drift is due, the open solve is to end within 25 s, and the next one within the rest of 50 s (`solve/drift_deadlines.py`).
  These deadlines end no grace period. Their first version also ended pacing, which [failed feasible solves](bug-drift-deadlines-fail-solves.md).
- The new test also showed that each solve had to find a slow site again, and held it if its first bid missed the grace period. The next solve now awaits it from round 1.
- Only repeats count towards the limit of three, so a solve that drift has shortened is always refined.

In 12 runs with a site that took 3 or 4.5 s, and two load steps each, the slowest step was planned after 58 s. In 60 random runs with a slow, irregular or silent site, most of them across a
quarter-hour, it was 56 s. On real processes, with a grid agent that took 4.5 s, three steps took 62, 108 and 64 s before, and 36, 54 and 54 s after.

**Rejected:** Restarting the open solve with the new shift discards the slow site's answers, and drift that keeps coming would postpone every plan.

A meter that had spent its allowance of 24 solves still waited up to 45 s before its drift was due, so a step took up to 85 s. That wait now ends once a solve has lasted 15 s, or a round has waited 2 s for a large site.
In 24 runs with sites of 0.5 to 4.5 s, the slowest step then took 59 s. With the 15 s alone it took 65 s, and with 10 s alone 68 s. Counting the wait towards the deadlines would let one lying meter make
every drift solve overdue at once.

**Cost:** A shortened solve may be overdue, and its prices were up to 11% off until its repeat. That applies to any solve that needs over 15 s while drift is waiting. If a slow site falls silent, the next solve
waits 10 s for it. The state has three more fields, and a failure one more cause. Where solves are slow, a lying meter can open one after another.

**Test:** `tests/market/test_slow_sites.py`, `test_drift_is_planned_within_a_minute_although_a_solve_with_a_slow_site_is_open`, `test_drift_of_a_meter_without_allowance_is_planned_within_a_minute` and `test_repeat_of_an_overdue_solve_gives_way_to_drift`.
