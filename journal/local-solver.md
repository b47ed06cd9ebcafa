# The local solver

## The problem
Every site solves its proximal step once a round, and a round waits for the slowest process. With 400 sites
in 31 processes and a 40 ms round, the first planner (PIQP, commit d61c9f8) spent 19-28 ms of each round in
the slowest process. The goals were a mean of 0.15 ms a step and 1-2 ms for the worst site, at 1 W accuracy.

## The design
Every device declares variables with bounds, and equality rows that link only consecutive intervals.
Inequalities become bounded slack variables. The Newton system `A diag(w) A^T` is then banded for any mix of
devices, so one LAPACK Cholesky factorisation serves them all. Each step tries, in order:

1. A primal-dual active-set method from the last round's bounds, in about 2 iterations. It returns only a
   point whose optimality conditions it has checked.
2. If that diverges, 4-9 warm-started interior-point iterations to estimate the active set, then 1 again.
3. PIQP, then 1 again. If the program is infeasible, a linear program first finds the smallest change of
   its right side. No solve of a 400-site district below reached this step.

A site without flexibility has no program, and answers in 0.005 ms.

## What each part gains
CPU ms on one thread of a shared 32-core EPYC virtual machine, whose load moved the times by about 25%.
The district is the generator's winter with seed 4711, which nothing was tuned on. The variants ran
alternately, three times each; the ranges span the three runs. Every run balanced, in the same number of
rounds, and passed the convexity check. All 400 sites ran in one process, so caches were colder than with 13.
"Slowest" is the mean over rounds of each round's maximum. Each row adds to the one above.

| Cold solve, 54 rounds | Mean step | Slowest site | Slowest process | ... in round 1 |
| --- | --- | --- | --- | --- |
| PIQP alone | 1.48-1.54 | 4.3-4.6 | 24.9-26.2 | 25-28 |
| Active set, with PIQP as its fallback | 0.25-0.31 | 2.4-2.9 | 5.6-6.9 | 25-30 |
| Interior-point estimates between them (012fef6) | 0.23-0.27 | 1.6-2.0 | 4.5-5.4 | 15-26 |
| Warm start from the adopted plan (e4828e8; no effect here, so this shows the noise) | 0.27-0.30 | 1.9-2.1 | 5.3-6.1 | 22-26 |

| The next roll, 19 rounds | Mean step | Slowest site | Slowest process | ... in round 1 |
| --- | --- | --- | --- | --- |
| PIQP alone | 1.10-1.64 | 3.4-5.3 | 18.7-27.7 | 17-30 |
| Active set, with PIQP as its fallback | 0.22-0.25 | 0.8 | 3.7-4.0 | 26-30 |
| Interior-point estimates between them | 0.21-0.22 | 0.7-0.8 | 3.5-3.7 | 20-26 |
| Warm start from the adopted plan | 0.15-0.19 | 0.7-0.8 | 2.7-3.2 | 7-10 |

200 forced rounds average 0.16-0.17 ms a step. `create_problem` takes 0.2-0.4 ms. The goal for the mean is
about met on rolls, and missed on cold solves. The energy centre's worst single step is 3-4 ms.
`benchmarks/local_solver.py` prints these columns for the present code.

The interior-point tier gains about 30% on the slowest site of a cold solve and little elsewhere, less than
I expected. It stays because its estimate is also the cold start, and because PIQP alone is not accurate
enough (below).

## Options that failed
Prototypes replayed the 58 recorded rounds of a cold winter solve. The plain active-set method diverged in
13% of the rounds for factories with a battery, 14% for the hospital and 25% for the energy centre, and in
0-2% for the rest. An inconsistent active set gives multipliers near 1e6, which release ever more variables.

| Attempt to stop the divergence | Result |
| --- | --- |
| Release no variable until none crosses a bound | 16% / 19% / 25% diverged |
| Release only the local maxima of the gradient | 14% / 14% / 23% |
| Hold only the local maxima of a state's violation | 12% / 9% / 25% |
| Stronger primal regularisation (1e-3 for 1e-6) | 14% / 16% / 25%, and twice the iterations on easy sites |
| Stronger dual regularisation (1e-2 for 1e-6) | 14% / 18% / 25%, and 0.7 more iterations |
| Proximal augmented Lagrangian with an exact line search | 33-78 iterations for these three, often cut off at 80: one step length serves 96 almost independent intervals, so each step passes about one kink |
| Warm interior point without Mehrotra's corrector | 9-15 iterations |
| ... with it (chosen) | 5-8 iterations, then 1.6-2.1 of the active-set method |
| ... stopping at 10 changed bounds instead of 1 | 1 iteration fewer, but 12 of 92 estimates failed instead of 2 |

I had expected the line search to win, since it converges globally.

## Accuracy
- The first prototype stopped when the active set repeated, without checking the rows, and was wrong by up
  to 1.4 MW. The residuals are now recomputed and checked before any return.
- PIQP at a tolerance of 1e-12 differed from the checked optimum by up to 12 W on the energy centre.
- A fuzz test ran 27,000 steps on random sites of 3 kW to 30 MW: ordinary steps, very large ones, 1 W,
  and a ratio of 1e6 between markets, each with loose and with binding connection limits. With one fixed
  relative regularisation the convexity check rejected 27 answers: at a step of 1 W the linear variables moved
  too little per iteration, and at a wide ratio the factor lost the small weights. `solver/curvature.py` now
  bounds it on both sides. With that, and up to 10 estimates of 60 iterations instead of 3 of 30, the check
  rejects none.
- Still open: 18 of those steps ended on PIQP's answer, feasible but not checked for optimality. All had
  sites of several MW, and either steps of 1 W with a reference megawatts outside the feasible set, or the
  ratio of 1e6.
- The costs of a cold solve and of its 5th and 10th roll were within 0.012% of the independent central solve.

## Infeasible limits
A large penalty on the connection limit would be simpler than a second program, but a small step makes the
proximal term outweigh any fixed penalty. The relaxation is therefore a constant, found once per solve, so
the cost stays one convex function. Finding it costs 20-60 ms, in the first round only.

## The remaining headroom
| Site | Variables | Rows | Assemble and factor | Solve | One sparse product | One array operation |
| --- | --- | --- | --- | --- | --- | --- |
| Cold store | 480 | 192 | 16 us | 6 us | 6 us | 0.7 us |
| Factory with a battery | 864 | 384 | 26 us | 11 us | 7 us | 0.8 us |
| Energy centre | 1,344 | 576 | 44 us | 16 us | 8 us | 0.9 us |

Two iterations for a cold store need about 80 us of these calls, and its step took 104-139 us in the replay.
Most of that is call overhead, not arithmetic. Removing it needs compiled code or one solve for many sites,
which real sites cannot share. The slowest process now takes under 10% of a 40 ms round on a roll.

## Around the step
In a sampled profile of site hosts with 400 sites, the local step was 32% of the busy time, the site's own
convexity check 19%, sending with its MACs 14%, receiving with the certificate 13%, and signing 12%. The figures
below are CPU us per site and round, the least of three replays of 83 sites' recorded requests on a busy machine.

| Change | Before | After |
| --- | --- | --- |
| The own convexity check is screened in floating point, with part of the allowances (e657ac6): check and signature | 150 | 93 |
| The roll's problem is built while idle, and a drift solve reuses the last one (41224e0): round 1's step | 750 | 360 |

- The exact check had run for a quarter of all pairs, whose product was negative by rounding. With the allowance of
  3 W per gradient, no pair of the replay reaches it. Skipping the check for answers whose optimality was verified
  would save another 30 us, but it is the site's only protection against its own solver.
- At 4,000 sites, a tenth of a host's samples were the threads that sync each site's solve number, all in round 1.
  Sites in one process now share that sync. Syncing the next number in advance would take it off the path
  altogether, but a site that restarts while idle would then sit out a solve.
- Replacing scipy's sparse product saves less than its share of the profile suggests. For a cold store's matrix and
  the energy centre's it takes 3.1 and 4.2 us; `numpy.bincount` takes 2.9 and 6.2, padded rows 1.9 and 3.4, and
  scipy's private kernel 1.3 and 2.3. That is at most a tenth of a step, so it stays.
- The energy centre's step takes 0.6 ms in a warm round and 1.7 ms in round 1; no change was found for it.

### Order of the work in a process that hosts many sites
A site cost 1.1 ms a round in the running district, against 0.25 ms in a replay, and the profile was flat: the first numpy
call after each send took 2.6% of all samples. Every send wakes a relay, which evicts the caches. Seconds for 84 rounds,
six alternating runs on an idle 32-vCPU machine whose host was busy during the first three:

| Order | Runs | Mean |
| --- | --- | --- |
| Step, sign and send, site by site | 6.33 / 7.01 / 6.82 / 5.75 / 5.80 / 5.26 | 6.16 |
| **All steps, then sign and send** | 6.00 / 6.70 / 6.43 / 5.43 / 5.33 / 5.05 | 5.82 |
| All steps, all signatures, all sends | 6.46 / 5.86 / 5.70 / 5.44 / 5.20 / 5.11 | 5.63 |

The second order won every pair, by 4 to 8%. The hosts' CPU time fell by only 3%; the larger part is that a relay's bids
arrive together, so that the collection stage is 2 ms shorter. The third order ties in the quiet runs. A real site, alone
in its process, gains and loses nothing. A later check with 200 rounds on another machine did not confirm the gain: 9.27 and
11.05 s before, 10.40 and 10.63 s after. The same code took 18.0 to 19.1 s on a third 32-vCPU machine with a busy host.

Pauses of 50-80 ms in single steps were full garbage collections, not the solver: they occurred with PIQP
too, and vanished with the collector off. A process that hosts sites should call `gc.freeze()` after setup.

## One kernel
At 4,000 sites the step was 26 to 36% of a site host's time, and building problems 14% in a roll. The headroom above needed compiled code, which
the kernels now allow without loading Numba into an agent. The active-set and interior-point methods became one kernel, with a banded LDL factorization instead of LAPACK's.
CPU ms from `benchmarks.local_solver`, for 400 sites of seed 7 on a busy machine:

| | numpy and scipy | Kernel |
| --- | --- | --- |
| Mean step, cold solve | 0.43 | 0.19 to 0.20 |
| Mean step, two rolls | 0.27 and 0.23 | 0.12 and 0.09 |
| p99 step, cold solve | 2.6 | 1.1 to 1.3 |
| `create_problem`, two rolls | 0.33 and 0.61 | 0.23 and 0.23 |

I had expected a factor of four. A roll's step is now half kernel and half the conversions around it, and the kernel's loops run over columns of two or three entries.
In 27,000 steps on new random sites, 237 reached PIQP against 238 before, and the same three sequences, all of one site with extreme steps, failed the convexity check.
The price is 9 s of compilation at an agent's first start.
