# 200 rounds on slow links, with real packets

## Problem

Only a model said that 200 forced rounds of 400 sites end within 60 s on the slow links: 49 s under mixed faults, and 59 s with ten validators down and 2% loss.
`benchmarks/link_model` held writes inside the processes, and had neither loss nor TCP's own reaction to it.

## The router

| Option | Result |
| --- | --- |
| Stalls of one retransmission timeout in the link model | Not built. Its answer would be its assumption: how many losses a filler segment reveals. |
| `netem`, or `fq` with `TCP_TX_DELAY` | The kernel at hand has neither qdisc. |
| **A router on one TUN device, in one namespace** | Swapping two address prefixes returns each packet with valid checksums. Four threads delivered 7.7 million packets in a run, 0.3 to 0.9 ms late on average. |

The router replaces the link model, which was last present in the commit before "Document the slow links' measurements, and remove the link model".

## Measurements

[Performance](../docs/performance.md#200-forced-rounds) has the current figures. The machine's 32 cores were nearly saturated by the 31 validators, the sites and the router, so separate machines should be faster.
With clocks and links slowed twelvefold, so that CPU time hardly counts, a round under mixed faults took 130 or 205 ms, and one with loss and ten down about 220 ms against 260 ms here.

## Leader changes under mixed faults

The first run took 54.7 s, with a new leader about every 8 rounds. The slow relay made every honest leader miss the pace of the healthy solve, which by design ends after `f + 1` leaders.
But one removal made the whole solve skip two of three terms, so those 11 leaders were spread over all 31 seats, and the lead returned to the withholder, whose term costs 2 to 3 s.
Now only the `f - 1` terms after a failed leader are sampled, and a missed pace is no failure.

| Seed | Before, s | After, s |
| --- | --- | --- |
| 44 | 54.7 and 49.5 | 43.2 |
| 45 | 42.7 | 46.6 |
| 46 | | 44.9 |
| 47 | | 48.5 |

The ranges overlap, so these runs do not prove a gain in the median. In both runs before it with seed 44 the lead passed all seats, and in none after it.

## What remains

- **One site can cost the window.** If its relay is slow and its first standby withholds, a third of the validators lack its bid and acknowledge nothing until the window ends. That was 40% of the slowed run's rounds.
- **The uplink.** With ten down, a validator sends 87 kB of batches and 58 kB of requests a round. Tags for acting relays would save about 2 ms a round, and requests as deltas about 4 ms (both calculated). Neither was built.
- **A second connection for votes** was not built. With loss, ten down add 10 s to a healthy solve's 47 s, and the loss itself adds 15 s, so a second connection for batches and bids may gain as much. Leaving it out was a wrong guess: the first three runs left 3 s, and the fourth timed out.

## What failed

- **A budget of waits that quick rounds do not repay** would start the short window in the case above. It also started it for a site that is late in one round of four, which `test_occasional_waits_keep_the_full_window` forbids.
- **A shorter window once 90% of the bids are in** was rejected on paper: it equals the short window on these links, and four slow relays defeat it.
