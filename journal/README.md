# Journal

Each file records one design decision: the problem, the options with their numbers, what failed, and why one was chosen. The files describe their own time, so the [manual](../README.md#documentation) wins where they differ.
[`bugs/`](bugs) has one file for each bug, with its cause, its fix and its test.

## Consensus and recovery

- [Consensus protocol](consensus.md)
- [Safety review](safety-review.md)
- [Dissemination of bids](dissemination.md)
- [Five message delays a round](five-delays.md)
- [The last sites of a round](collection-tail.md)
- [Validators that are down, and one lateness budget](down-validators.md)
- [Slow validators, and lost packets](slow-validators.md)
- [Timeouts that follow the round trip](round-trip-timeouts.md)
- [Blocks of any execution time](slow-blocks.md)
- [Relay failover](relay-failover.md)
- [An outage's backlog](outage-backlog.md)
- [Clocks](clocks.md)
- [Witnesses against rolled-back disks, and the recovery block](witnesses.md)
- [Catching up while solves never pause](catch-up-under-load.md)
- [One verdict for each entry](one-verdict.md)
- [Discarding entries at execution](entry-filter.md)

## Storage, transport and membership

- [Storage](storage.md)
- [Transport](transport.md)
- [Compression on the wire](wire-compression.md)
- [The path of a message](message-path.md)
- [Who checks which signature, and when](signature-checks.md)
- [Membership](membership.md)
- [Upgrades](upgrades.md)
- [A chain of migrations](migration-chain.md)
- [From online bills to open days](migration-to-open-days.md)

## The exchange and its solves

- [The exchange algorithm](exchange-algorithm.md)
- [Ending a search on a certificate](certificate.md)
- [Probes, and a closing that keeps the prices](probes-and-closing.md)
- [Fewer rounds under the certificate](fewer-rounds.md)
- [Active sets](active-sets.md)
- [An active set for each round](active-set-per-round.md)
- [The slowest solves](stalled-searches.md)
- [Secants, and when a large district asks everyone](secants.md)
- [When a solve closes, publishes or fails](solve-phases.md)
- [One time budget for a solve](solve-time-budget.md)
- [An open solve changes its terms](solve-revisions.md)
- [Requests for a solve are deferred, not refused](solve-requests.md)
- [One state for each site in a solve](site-states.md)
- [Await a site only while it matters](waiting-for-sites.md)
- [A model of a large slow site](slow-supplier.md)
- [A repeat must make progress](repeats.md)
- [Missing and late sites](stale-values.md)
- [Provisional plans move no money](provisional-trades.md)
- [Powers beyond 32 bits](wide-powers.md)
- [The market's layout](market-layout.md)

## On/off decisions

- [On/off decisions in stages](commitment.md)
- [A site's switchable devices](switchable-devices.md)
- [The states of on/off plant after an agent has lost its own](lost-plant-states.md)
- [A reference for on/off plant](mixed-integer-reference.md)

## Limits, drift and corrections

- [Feeder limits: who sets them, and who pays](feeder-limits.md)
- [Clearing feeder limits in the exchange](feeder-clearing.md)
- [Nested feeders](nested-feeders.md)
- [Members that share only a capacity limit](capacity-sharing.md)
- [Margins, and correction within the interval](margins-and-corrections.md)
- [When a correction opens](correction-triggers.md)
- [Corrections act on error bounds](error-bounds.md)
- [A correction while a later interval is infeasible](single-interval-corrections.md)
- [A step never waits for two solves](slow-corrections.md)
- [Drift response](drift-response.md)
- [Drift counts a noisy meter's power as far as its bounds prove it](noisy-drift.md)

## Meters and money

- [Signed meter facts, and admission without repairs](meter-admission.md)
- [Meter reconciliation](meter-reconciliation.md)
- [Settlement](settlement.md)
- [One final run per day](final-run.md)
- [Credit, price caps and default](credit-and-clearing.md)
- [The unit of account](unit-of-account.md)
- [The utility's invoice](utility-invoice.md)
- [Statements of provisional and final bills](statements.md)
- [The audit](audit.md)
- [A report on market power](market-report.md)
- [Costs with and without cooperation](savings.md)

## Lying sites and privacy

- [Containing sites that lie in their bids](containment.md)
- [Who may fail a solve](infeasible-solves.md)
- [Privacy of costs](privacy.md)

## Sites and equipment

- [One agent for real and simulated sites](one-agent.md)
- [The local solver](local-solver.md)
- [Local control by ordered penalties](local-control.md)
- [Following a row without the plan behind it](following-a-row.md)
- [Loads are predicted from similar days](load-forecast.md)
- [Input files, generated districts and the oracle](input-files.md)
- [Units have a quantity, and a forecast is a set of columns](units-and-partial-forecasts.md)
- [Reading meters without a user's code](equipment.md)
- [Controlling equipment, and keeping a limit without the ledger](equipment-control.md)
- [The limiter follows the meter](limiter-feedback.md)
- [The fleet device and the OCPP server](fleet.md)

## Operation

- [Deployment: founding and the live agent](deployment.md)
- [Diagnosis](diagnosis.md)
- [Statuses that outlast their event, and limits of the broker](truthful-statuses.md)
- [The read API](read-api.md)
- [The dashboard](dashboard.md)
- [The energy hub, tried as a new user would](hub-trial.md)

## Speed and scale

- [The baseline](baseline.md)
- [Where a re-solve's time goes](where-the-time-goes.md)
- [Where the time goes with slow, silent and lying sites](rough-sites.md)
- [Figures of earlier releases](earlier-figures.md)
- [Round latency](round-latency.md)
- [The work of a block](block-work.md)
- [What the fixes of rules version 5 cost](cost-of-rules-5.md)
- [Small gateways: idle traffic, disk writes and memory](small-gateways.md)
- [The re-solve while validators fail](fault-tail.md)
- [200 rounds on slow links, with real packets](slow-links.md)
- [Rounds of a bare quorum on lossy links](lossy-rounds.md)
- [What sets the pace on separate machines](separate-machines.md)
- [400 agents, each in its own process](separate-agents.md)
- [Scaling](scaling.md)
- [Runs of 40,000 sites](forty-thousand-sites.md)
- [Relay processes, and a restarted validator's clients](relay-processes.md)
- [A replica that does not vote](replicas.md)
- [40,000 sites on 31 validators](city-run.md)
- [The time of a city's round](city-rounds.md)
- [Executing a block of 40,000 sites](block-execution.md)
- [The cost of executing a round](exchange-execution.md)
- [The fixed cost of executing a round](round-execution.md)
- [Entries as tables](entry-tables.md)
- [Compiled kernels](kernels.md)
- [Signatures in eight lanes](simd-signatures.md)
- [Effects and workers](workers.md)

## Testing

- [Deterministic simulator](deterministic-simulator.md)
- [The simulator's tests with other seeds](other-seeds.md)
- [Simulated time](simulated-time.md)
- [Fault campaigns on real processes](fault-campaigns.md)
- [Checks that outlast a rewrite of the market](rule-checks.md)
- [Checking provisional and final bills independently](independent-bill-checks.md)
- [What the code assumes of its libraries](library-assumptions.md)
- [Running for months](soak.md)
- [Faults in relay processes, replicas, deltas and idle links](faults-in-new-services.md)
- [Checking 0.4.0 against its promises](independent-check.md)
- [Checks that had been weakened](restored-checks.md)
- [Overlapping the test stages](test-stages.md)
