# An agent signed PIQP's unfinished result

**Found by:** the project's own records ([local-solver.md](../local-solver.md)).

**Symptom:** Of 28,800 steps of 300 random sites, 42 ended on PIQP's result without a check of optimality. All had sites of several MW,
and steps of 1 W or a ratio of 1e6 between the markets. Some missed their own equations by megawatts, and 29 failed the agent's convexity
check. The agent withholds such a bid, so the site can be held.

**Cause:** PIQP had mostly stopped at its iteration limit. Only the active-set method ran from that point, and it diverges from a poor start.

**Fix:** PIQP's point is only a start. The interior-point estimates follow from it, and then from a cold start, so that a wrong last
solution cannot spoil every later step. Reading PIQP's status would not do: it reported success for points that were far from the optimum too.
Now no step fails the convexity check.

One step then still ended on PIQP's result. Its program had been relaxed, which leaves some variables one feasible value, and the interior-point method no interior. More estimates, and a
smaller range of curvatures, changed nothing. The relaxation now fixes each variable that has a reduced cost. Of 14,400 steps of 300 sites with tight connections, none ends unchecked.

**Cost:** Up to 20 more estimates, in the steps that reach PIQP and fail there.

**Test:** `tests/site/test_solver.py`, `test_answers_are_checked_optima_where_piqp_is_inaccurate`.

## A store that is empty but for rounding

**Found by:** `python -m tests.oracle.differential --plant random --fault silent --first-seed 7111 --districts 1 --max-sites 14`, in the convex twin's sixth solve.

**Symptom:** A site of 400 kW with ordinary steps got PIQP's result, which missed an equation by 59 kW. The agent would have withheld that bid as non-convex.

**Cause:** Its heat store began with 3e-11 kWh, and the optimum left it empty. From every estimate, the active-set method released the store's level in one interval per iteration,
so it needed over 50 iterations, and had 12. PIQP stopped at its own iteration limit. With 0 or 1e-9 kWh, the same steps succeed.

**Wrong guess:** Rounding noise from too small a regularization. A hundred times as much changed nothing. Neither did 100 estimates.

**Fix:** The attempts after PIQP have 192 iterations. The first attempt keeps 12, so a step that does not reach PIQP is unchanged. Of 300 perturbed copies of the step, a cold start failed on 249 with 12 iterations, and on none with 192.

**Test:** `test_answers_are_checked_optima_for_a_store_that_is_empty_but_for_rounding`.

## If every attempt fails

No known step still does, but PIQP's point was then returned like an optimum, and only the convexity check stood between it and a signature.
A plan now states whether it is checked. An unchecked one is no bid, so the site misses that round and answers the next. It is no fallback at the last prices, which the self-schedule replaces, and it serves no cut load.
Set-points for a published row still use the best point found, since the devices need some.

**Tests:** `test_no_bid_is_signed_if_every_attempt_of_the_solver_fails` and the test after it in `tests/site/test_agent.py`.
