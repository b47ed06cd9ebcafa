# One state for each site in a solve

**Problem.** Over 15 predicates in four records said whether a site was slow, late, silent, absent, unheard, lost or stalled. Three functions decided whom a round awaits, and pacing had four end times.

**Decision.** `solve/site_tracker.py` stores one of five states for each site, changes them in `close_round`, and has the only function that chooses the awaited sites. Pacing lasts until the end of a stage of the time budget.

**Stored or derived states.** The states could be derived from the round numbers, as the predicates were. But a revision starts a grace period, which would then make every dead site expected again, at 2 s for each revision. A stored `HELD` stays so until a bid or a new leader.

**What stays outside.** Whether a vector is too old for the arithmetic is a property of the bid, not of the site: a lagging site's vector can be stale while rounds await it. `attendance.find_held_sites` decides that.
The rules for a large supplier that has just fallen silent also remain. A provisional plan could replace them once it moves no money.

**What it removed.** The detection of overrun rounds, the extended pacing deadline with its two divisors, and the pacing deadline of a retry. The next solve awaits the large lagging sites if one's measured latency exceeds a collection window.

**A wrong guess.** I meant to carry every large lagging site into the next solve. On links where all rounds take over 200 ms, it could never show that it is quick again, and paced rounds would make all others late.
