# Journal

One entry per design decision: the problem, the options with their numbers, the failures, and the choice. Figures are those of the time; [Performance](../docs/performance.md) has the current ones.
The *starting design* is the plan from which the first release was built. An entry whose mechanism has been replaced says so at the top.

[bugs/](bugs) has one entry per bug found since v0.2.0: its finder, symptom, cause, fix, cost and test, as of that fix. A test of a mechanism that was later replaced, such as event protocol 1 by [event streams](event-streams.md), went with it. The README lists the [open ones](../README.md#known-issues).
[experiments/](experiments) has the code of rejected options, outside the build.

## Masks, noise and privacy

| Entry | Decision |
|---|---|
| [Masks and layers](masks-and-layers.md) | Masks come from encapsulated seeds, and are released only unanimously |
| [Segments](segments.md) | A relay sends only its roles' counters |
| [Noise accounting](noise-accounting-and-budget-split.md) | zCDP, and a budget that is split by weight |
| [Top-up noise](top-up-noise.md) | Collectors add the noise of missing relays |
| [Adaptive noise](adaptive-noise.md) | The top-up's target follows recent attendance |
| [Any roles](any-roles.md) | Roles are names, and guard and exit keep their encoding |
| [Withheld roles](withheld-roles.md) | A role below its threshold costs only its own statistics |
| [Exact noise sampler](exact-noise-sampler.md) | Discrete Gaussians and bit flips in integer arithmetic |
| [Distinct counts](distinct-counts.md) | A parity sketch with an adaptive sample rate |
| [Grouped distinct counts](grouped-distinct-counts.md) | One epsilon for all groups, bits that follow the counts, and intervals across modes |
| [Implausible totals](implausible-totals.md) | An absurd total is flagged, and does not cancel the round |
| [Anomalous results](anomalous-results.md) | A total is compared with its recent median, beyond its interval |
| [Group audit](group-audit.md) | Noisy sums over random groups name a lying relay, and the tally blocks it |
| [Worker processes](worker-processes.md) | Round keys live in child processes |
| [Layer erasure](layer-erasure.md) | A relay overwrites its heap instead of starting a child |
| [Erasure](erasure.md) | Tests search the real processes for secrets |
| [Load side channels](load-side-channels.md) | What inclusion and timing show of a relay's load |
| [Cryptography review](cryptography-review.md) | A second reading of the masks and the noise |
| [Review of the proofs](proof-review.md) | Which limits no protocol can remove, and which are choices |

## Relays and sources

| Entry | Decision |
|---|---|
| [Event streams](event-streams.md) | A source's stream proves its own completeness |
| [Checking event streams](checking-event-streams.md) | The faults and oracles that test event protocol 2 |
| [Batch confirmation](batch-confirmation.md) | A round waits until each batch's sender knows of its commit |
| [Event producers](event-producers.md) | `send` sees its command's exit status, and a follower only copies bytes |
| [Event ticks](event-ticks.md) | Sources group events by the second |
| [Event scanner](event-scanner.md) | An own JSON scanner, and what a missing field means |
| [Filters and intervals](filters-and-intervals.md) | One matcher, the date of a frame, and planning by the smallest bin |
| [Address tables](address-tables.md) | The encoding, distribution and lookup of a million ranges |
| [Coverage](coverage.md) | A round needs evidence that its sources ran |
| [A relay's time](relay-time.md) | Rounds take a type that only the readings create, and the wall clock is corrected by them |
| [A supervisor for `send`](send-supervisor.md) | A second process outlives `send`, and adopts only the command's orphans |
| [A terminal's buffers](terminal-buffers.md) | The kernel keeps a daemon's last events, and filler could cost an event |
| [Clock error](clock-error.md) | The present offset plus every correction since the round's start |
| [Fencing](fencing.md) | One chain of enrollments per relay and round |
| [Log files](log-files.md) | A log is followed by heartbeats, without a stored position |
| [Relay writes](relay-writes.md) | A report is saved only when it is overdue |
| [Relay state files](relay-state-files.md) | A relay updates its state files in place |
| [Relay footprint](relay-footprint.md) | Keeping an idle relay small |

## Collectors

| Entry | Decision |
|---|---|
| [Architecture](architecture.md) | Roles are state machines over one environment |
| [Evidence ledger](evidence-ledger.md) | One mechanism for closing and for catch-up |
| [Complete ranges](complete-ranges.md) | A node stores which periods it knows completely |
| [Draft sets as evidence](draft-sets-as-evidence.md) | Keepers store draft sets and conflict notices |
| [State version](state-version.md) | Migrate once, outside the roles |
| [Keeper replication](keeper-replication.md) | A key split 2-of-3, and write-once ballots |
| [Tally replication](tally-replication.md) | Shards in registers without a log or leader |
| [Tally intake](tally-intake.md) | Commits that grow with their cost, a deadline that moves, and back pressure from the keepers |
| [Calls to a replicated collector](calls-to-a-replicated-collector.md) | Hedged requests, and signed lists of addresses |
| [Tally failover](tally-failover.md) | A relay tells a busy node from a dead one by a probe |
| [Rolling restarts](rolling-restarts.md) | A restart that leaves a majority serving delays no result |
| [Agreed clock](agreed-clock.md) | Collectors follow the median of their clocks |
| [Confirmed time](confirmed-time.md) | Irrevocable steps take a type that only the agreed clock creates |
| [Reasons of lost rounds](reasons-of-lost-rounds.md) | Signed observations instead of inference, and the deadline after an outage |
| [Catch-up priority](catch-up-priority.md) | A closing round comes before the history |
| [Storage](storage-files-and-log.md) | Checksummed files and logs, not a database |
| [Start-up reads](start-up-reads.md) | One cache file for published rounds |

## Transport

| Entry | Decision |
|---|---|
| [Transport libraries](transport-libraries.md) | Own frames, measured against HTTP/2 and QUIC |
| [A relay's proxy](relay-proxy.md) | Bridges connect through SOCKS5, and collectors log no peer's address |
| [Transport memory](transport-memory.md) | Small TLS records and pooled buffers |
| [Suspended connections](suspended-connections.md) | More relays than sockets |
| [Upload grants](upload-grants.md) | The receiver grants uploads, and timeouts follow progress |
| [Closing priority](closing-priority.md) | On a slow link, a closing round precedes fetches, descriptors and later rounds |
| [Handshake slots](handshake-slots.md) | Which unauthenticated connection to close |
| [Admission](admission.md) | Announced delays, and a fair share per peer |
| [Rules for slow links](slow-link-rules.md) | Polls carry only changes, and every repetition waits for a multiple of the links' measured delay |
| [Link sweep](link-sweep.md) | Rounds from a quarter of the planned rate to eight times it |
| [Call timeouts](call-timeouts.md) | When a timeout closes a connection |
| [Stalled connections](stalled-connections.md) | A corrupt length inside a TLS record |

## Operators and readers

| Entry | Decision |
|---|---|
| [Canonical files](canonical-measurement-and-roster.md) | One digest for equivalent measurements and rosters |
| [Approving files](approving-files.md) | Numbered approvals, reloaded by polling |
| [Approvals](approval-compare-and-swap.md) | An approval is a compare-and-swap on the descriptor's file version |
| [Lost nodes](reset-after-lost-nodes.md) | A node that may lack a command withdraws all that is pending |
| [Followed rosters](followed-rosters.md) | Signed rosters within limits, and rosters from a directory |
| [Adding nodes](adding-nodes.md) | One command, and files that follow between nodes |
| [Changing collectors](changing-collectors.md) | Endorsed successors |
| [Successors](successor-commit-point.md) | The tally's endorsement commits, and any two branches share a collector |
| [Backups](backup-allowlist.md) | An allowlist that cannot hold a round key |
| [Keeper deposits](keeper-deposits.md) | An encrypted backup lets others replace a keeper that has vanished |
| [Results from summaries](results-from-summaries.md) | Time series verify receipts, not whole results |
| [Readers follow successors](readers-follow-successors.md) | Each descriptor carries the endorsements |
| [Network estimate](network-estimate.md) | An interval that covers noise, dropouts and wrong weights |
| [Derived values](derived-values.md) | Intervals of ratios and quantiles |
| [One series model](one-series-model.md) | Every output derives a value's interval and flags in one place |
| [Unlisted weight](unlisted-weight.md) | A roster records the weight outside it, and a weight per role |
| [Silent misreads](silent-misreads.md) | Flags, queries, keys and downloads are honoured in full or refused |
| [Site without scripts](site-without-scripts.md) | Charts in plain SVG |
| [Public request limits](public-request-limits.md) | Fixed resources for the site and the API |

## Speed

| Entry | Subject |
|---|---|
| [Baseline](baseline.md) | The first full-size run, and the steps from it |
| [Benchmark and interfaces](benchmark-and-interfaces.md) | The benchmark's method, and the other commands' times |
| [Links benchmark](links-benchmark.md) | A round over real TCP on emulated links |
| [Collector speed](collector-speed.md) | The first profiles of the tally and the keepers |
| [Turnaround](turnaround.md) | 6,500 relays on one machine |
| [Idle relays](idle-relays.md) | What they cost the tally between the bursts |
| [Roster speed](roster-speed.md) | The commands at 250,000 relays |
| [Rejected speed-ups](rejected-speedups.md) | Why closing early and X25519 in AVX-512 stay out of the product |
| [Layer cryptography](layer-cryptography.md) | CIRCL's X-Wing in place of the standard library's |
| [Tally CPU](tally-cpu.md) | The tally's profile, change by change |
| [Keeper CPU](keeper-cpu.md) | A keeper's profile and roofline |
| [Relay CPU](relay-cpu.md) | A relay's profile and runtime settings |
| [Finalize](finalize.md) | From the report deadline to a verified result |
| [Scale](scale.md) | Rooflines and bottlenecks up to 250,000 relays |
| [Cost of the fixes](cost-of-fixes.md) | What the fixes after v0.4.0 cost in turnaround and memory |

## Checks

| Entry | Subject |
|---|---|
| [Deterministic simulation](deterministic-simulation.md) | The real roles on one goroutine, with seeded faults |
| [Test network](testnet-design.md) | Its truth, failpoints and threads |
| [Promise check](promise-check.md) | A black-box check of the binary |
| [Several machines](several-machines.md) | Faults and latency on separate machines |
| [systemd and arm64](systemd-and-arm64.md) | The package and the arm64 build in emulation |
| [Design review](design-review.md) | A second reading of the transport and the daemon |
| [Names and size](names-and-size.md) | Words with one meaning, package splits, and the missed size goal |
