# Clocks

## Problem
In 0.1.0 every process read the wall clock. A shared time server that put four validators an hour ahead for 15 s
made them finalize a block at that time. Block times never decrease, so nothing was finalized for the next hour,
and every validator reported health. Three seconds of a step left a site's set-points two hours ahead until a
restart, and one reading dated tomorrow blocked a meter's gateway for a day.

No rule on one machine can tell a false step from a true correction when it happens. The evidence comes later (the
step lasts) or from elsewhere (other machines have it too, or do not).

## Options
Only the chosen design was built. The others failed on paper, on the case that is named.

| Option | Fails on |
| --- | --- |
| Never follow a step; slew towards the wall clock at twice real time | A true correction of a day takes a day. A trial that skips to the next interval takes 15 minutes. |
| Hold every step, however small | The same trials, and it needs a second mechanism for the steps of a few seconds that NTP makes at boot. |
| One fixed hold, such as 10 minutes | An NTP client may poll only every 17 minutes, so one bad answer outlasts it, and a false year costs as little as a false hour. |
| Each validator filters its own clock, and nothing else | 11 of 31 that share a wrong server halt the ledger for as long as it is wrong. |
| Sites and meters take the time from finalized headers | A header is only a lower bound, since a relay can delay it. And when the ledger is ahead, meters would stamp half-speed time, which doubles their apparent power and exceeds their rating. |
| Freeze a ledger that is ahead, at 1 ms per block | Grace periods and solve timeouts count block time, so a solve with one silent site would never end. |
| Let block time decrease | Every account that is keyed by interval would have to be reopened. |

Chosen: a hold of a twelfth of the step for steps over 16 minutes, the median of the validators' clocks, and half
speed for a ledger that is ahead. Clients ask validators for their clocks over the authenticated connection, which
gives a fresh sample with a known round trip.

The 16 minutes are a compromise. A false step of that size on most validators starts one interval early, and leaves
the ledger ahead for up to half an hour. That costs one estimated bill, which the readings correct.

## Wrong guesses
- The first sketch continued a ledger that is ahead from the latest block's time. Voters accept 2 s of skew, so a
  faulty leader could then add 2 s with every block. The floor is now the block's time minus that skew, which never
  exceeds the time of some honest voter.
- A floor per validator is not enough. Validators that restart at different moments have floors that differ by more
  than the skew, and refuse each other's blocks. They exchange their floors, and take the median of those too.
- A block that was notarized at the false time but never finalized raises no floor, and nothing could extend it.
  A block 1 ms after its parent is therefore never too far ahead.
- A status that waited in a paused process's socket looks like a slow clock. A sample counts only if its echoed
  round trip is under 1 s.
- At first only the median could confirm a held step. Two of four validators that were down while the clocks took two
  small steps saw one large step, held it, and pulled the median back by 18 minutes. Now `f + 1` peers confirm it.
- Filtering `meter sign` in the same way would have been wrong. It runs once per reading and has no validator to
  ask. It is enough that a reading from the future does not block the next one.

## Cost
Reading a validator's time takes 2.6 µs instead of 0.2 µs (`timeit`, best of seven, on a busy machine), once or twice
per step of the node.

## What is checked
`tests/simulator/test_clocks.py`: three wrong clocks of seven (a day, 5 s, 10 minutes) neither halt nor move the
ledger; a ledger that is an hour ahead saves readings and publishes schedules, also across staggered restarts.
`tests/deployment/test_live_health.py` steps the clocks of real processes, and restarts them during the step.
