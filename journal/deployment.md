# Deployment: founding and the live agent

The launcher held every key, and the agent was fed by the simulator. These decisions came from reasoning about
failures, not from measurements, unless a number is given.

## The genesis is a pure function of the cards

Cards are sorted by name, and nothing depends on the time or the assembler. The fingerprint shown has 160 bits.
With 64 or 128, the assembler could search for two geneses with one fingerprint (2^32 or 2^64 hashes) and give
each to half of the founders. Cards cannot bind the district, which does not exist yet, and a signature does not
say who made a card. A certificate authority would be a master key, so people check the listing.

The file was first the raw canonical encoding. It is now JSON with a version, because cards travel by mail and
editors, and the digest covers the decoded value.

## `init` is the dangerous command

After a lost disk, the natural reaction is to repeat the first-day commands, and `init` then claims that the
validator never voted. Peers' greetings catch that only by best effort. A marker beside the signing key makes the
second `init` fail, and `run` alone does the safe thing.

## Clock skew is measured from peers' status messages

Comparing block times with the local clock needs no new field, but says nothing when skew has halted the ledger
or no block is due. Each status message now carries the sender's wall clock, and the median over peers singles
out the wrong one. Consensus does not read it.

## When a schedule binds

A row arrives with the publishing block, but the next block's time sets `binding_interval`. Release 0.1.0 had two
answers: simulated sites estimated it from their clocks, and the live agent read the next header after 0.25 s. Validators
now push it; see [one-agent.md](one-agent.md).

## Hard temperature limits

A huge `violation_cost` is still a price. The solver's generic relaxation alone is wrong as well: it would move the
first interval's temperature to the limit on paper, and then plan only to hold it there. So the bound is the limit
or, where that is out of reach, the full-power trajectory, and the relaxation remains for the connection limit. A
plan cannot see an open door, so a second guard acts on measurements.

## Restart state

Release 0.1.0 stored device states and verified rows, not set-points, and planned towards the row again after a restart
([one-agent.md](one-agent.md) says why that changed).
That also works after the device file has changed. The net draw is the same, but the split between devices may
differ: a first test expected equal battery set-points and saw 19.4 kW of charge instead of 14.7.
A planner that started at the restart would cut a shiftable load's window there and deliver too little, so the
first run's start is stored too.

## Requests for a re-solve

If every new forecast asked for one, 400 sites would keep the district solving at the rate limit. The next roll
replans everything but the next interval, so only a change there asks.

A first version of the district test started the validators with no site. A solve in which nobody is heard waits
for its whole timeout and publishes nothing. So a site also asks when it has no row, not only when it is held, and
the guide starts the sites first.

## A forecast is planned before it is stored

An ambient temperature of 1e9 passed the file checks, was stored, and then defeated the solver at every start, so no
better forecast could be sent. The agent now computes one plan from a forecast first, and refuses temperatures such
as -999.

## Receipt timeout

The first timeout was 1 s, and a leader may hold an entry for 2 s between solves. The simulator skips idle time, so
it never showed. The timeouts are now derived from that interval.

## The systemd units

They had passed `systemd-analyze verify`. Run under systemd 252, following the guides, they showed that:

- the guides had no steps at all, and the site guide's own config put the state where the unit cannot write;
- a wheel did not contain the units, so the package now installs them;
- both units had one user, so a site's optimizer could read the signing key of the validator beside it;
- `validator status` failed under `runuser` from root's home: it changed directory to shorten the socket's path,
  and could not change back. It now connects through `/proc/self/fd`.

A successor's `init` needs the owner key, which the service's user must not read. So the guides run `init` as root,
and then change the owner of the files.

## On separate machines

At 6a42cd1 and again at e0d51f1, seven one-core virtual machines followed the guides: four installed the wheel and three a git URL, and a
validator and the MQTT site ran under the systemd units. Only cards, the genesis, proposals and one public key travelled.
The charter set `min_solve_spacing_ms` to 3,000. Each validator was stopped in turn for 12 s, a site joined, its bidding key was
revoked, and a validator was replaced; then a second one was stopped, so that the quorum needed the successor. All 11 solves
were published each time, and the successor's ledger passed the audit. A new forecast reached the MQTT set-points in 0.5 to 0.8 s
in the first run, and in 0.8 to 1.3 s in the second (five forecasts each, on other machines; the cause was not looked for). The second run
lasted three minutes, so it covered no quarter-hour boundary and no bill.

## Files that people write

299 re-saved variants of the configs, the charter, a device file, profiles, a card, a password file, a measurement
and an override had one silent misread: a space after a password became part of it. Reading the code found a
second: a client's config ignored unknown keys, so that a site's could serve as one, and a misspelt `fingerprint`
switched the check off.

A second pass had 468 variants of 15 kinds of file, now with a scenario, a genesis, a proposal, a key and readings, and no
misread. One message was useless: for a name typed with a combining accent, it suggested a name that looks the same.

## Mistakes that are permanent

Re-saved files were the wrong place to look for what remained. Typing the founding with plausible wrong values found five that
every command accepted, although cards and parameters cannot change afterwards:

| Mistake | Effect, by the rules |
| --- | --- |
| No `heat` limits for a heat device, or no limits at all | The device or the site can never trade |
| The grid connection's `max_draw_kw` taken for its import | The district's import is capped at the export limit, or at 0 |
| A check meter rated below a site of its feeder, as when `--heat-kw` is left out | Its true readings are refused |
| `solve_timeout_ms = 60`, meant as seconds | No solve can end in time |
| The host `192.168.1.300` | Nobody can reach the seat |

The commands that make cards and the genesis refuse them now. Those that read a genesis do not check the first four, so that an
existing district still starts, and nor do scenarios, in which such a site costs only a rerun. Requiring a check meter's
rating to cover the sum of its sites' limits would refuse real feeders, whose sites do not peak together.

## The install branch of `.ci/run`

Development machines had all three packages, so the branch had never run. In an overlay file system with Mosquitto, Chromium
and Prometheus purged, `make test`, limited to the affected files, passed with 10 skips that each name the missing program.
`.ci/run` then installed 36 packages, and all 10 ran and passed. That was as root; the `sudo` path has not been run.

## A held site used up its requests

The live test failed once, on two cores, when it began 30 s before a quarter-hour. A held site asked for a re-solve
every 5 s, up to three times, and no re-solve starts in an interval's last minute. That left three of its six requests
for four changes of forecast. With the default 60 s between solves, every held site would have lost the same two. The
ledger keeps a request until a solve starts, so the agent now asks again only after another schedule has held it.

## Healthy before the first block

The membership test failed once on two busy cores. It read the schedule as soon as all validators reported healthy, which they do
once a quorum is connected, and a read at height 0 is an error. Requiring a block for health would mark a district unhealthy
whose `start` lies ahead, so the test now waits for the first block.

## A gateway that ignored SIGTERM

On two busy cores, `serve` once kept running after SIGTERM, and its test waited for good. All its tasks had ended but one validator's
status poll. In Python 3.11, `asyncio.wait_for` returns the result and drops the cancellation if both arrive in one iteration of the
event loop. The poll now uses `asyncio.timeout`.

## Five commands per party

Counted from the manual, a site needed `chmod`, `card site`, `genesis show`, an editor for its config, `site init`, `site run` and a
forecast. The config held nothing that `card` did not know, except the time zone, so `card` now writes it and restricts the device file.
That leaves five commands for a site, four for a validator and three for a meter.

Folding `init` into `run` would save one more, and was rejected: an empty directory would then look like a founding, and a validator
that had lost its disk could vote twice. Guessing the time zone from the machine was rejected too, since servers usually run in UTC
and daily windows would shift silently.

The tutorial's test first chose its ports from the ephemeral range, a minute before the validators bound them. Three were in use by
then, so it now takes them from below that range.
