# Review of the proofs of limits

**Checked by** a model that wrote none of these proofs, by reading them beside the threat model. No other design was built.

A limit is proven by two executions that no party can tell apart. In one of them, the opposite action must break a promise of the brief, or hit every healthy relay. For each, the review looked for a party that can tell the executions apart, and for a design without the limit.

## Totals

| Limit | Verdict | Strongest objection |
|---|---|---|
| [Undeclared daemon](bugs/undeclared-daemon-is-missed.md) | Holds | A required declaration can be false in the same way. |
| [Wrong socket path](bugs/run-with-wrong-socket-path.md) | Holds | A source could name its relay's key, but can be given a wrong key too. Every healthy relay has clean restarts. |
| [Events that a daemon holds back](bugs/buffered-daemon-is-miscounted.md) | Holds | Only the daemon's own heartbeats separate it from an idle one. |
| [Moved event](bugs/forwarder-stall-moves-events.md) | Holds for some positive bound | 0.5 s is a choice. |
| [A subprocess that no scan has seen](bugs/orphan-failure-costs-wrong-round.md) | No limit | A tracer can tell both apart, at the cost of set-user-ID programs. It is a known issue. |
| [Revert to a memory snapshot](bugs/memory-snapshot-with-advancing-clocks.md) | Holds for some positive bound | 6 s is a choice. |
| [Revert between the readings around a restart](bugs/revert-before-a-reboot.md#the-limit) | Holds | Its extent is a choice, as its file says. A relay that counted nothing before its first reading would lack the same traffic. |
| [Revert before a restart of the tally](bugs/revert-before-a-tally-restart.md) | Holds only if all collectors restart and every relay is reverted | Otherwise a collector that has kept running, or the other relays' gains, tell the two executions apart. No message carries those, so the usual case is a limit of the messages, and a known issue. |
| [Late copy](bugs/copy-reaches-tally-after-closing.md) | Holds | Some vote is the first irrevocable one in every design. |
| [Late dispute](bugs/late-dispute-missing-from-result.md) | Holds in its second form, for protocols that give one result while any one keeper keeps `round-keys/` | It shows that some window of any length exists, not that today's is the narrowest. A further phase would spare keepers that are down before the first vote. |
| [Unlike event type](bugs/unlike-event-type-is-ignored.md) | Holds | A list of ignored types would make the inclusion depend on one user. |
| [Forgotten chain](bugs/keepers-forget-chain.md) | Holds | None |
| [Kill at a batch's exit](batch-confirmation.md) | Holds for a caller without an ID | None: some step is the last before the caller learns the status. |
| [Equally wrong clocks](bugs/readings-wrong-at-both-boundaries.md) | Holds | The proof compares only the relay's inputs, but a shift of the true time leaves every party's equal. A paused tally covers one poll interval and one timeout; the rest of the two timeouts is a margin. |
| [Second result](bugs/lost-disk-forgets-reserved-result.md) after every honest collector is reverted | Holds | None |
| A network that has lost all state looks new | Holds if the relays lose theirs too | A date in the network file would mark every healthy network, since each starts later than its file. |

## Privacy

| Limit | Verdict | Strongest objection |
|---|---|---|
| [Two offline disks](bugs/replaced-disk-gives-round-key.md) | Holds | Only a secret outside the disks avoids it, and it must then survive a restart too. |
| [Thief at a node's address](bugs/one-disk-obtains-share.md) | Holds | The same |
| [Held-back time](bugs/held-back-time-delays-erasure.md) | Holds for the descriptor's lead | The two rounds of a new network exceed the proof, as its file says. |
| [Damage to a followed log](bugs/broken-stream-shows-load.md) | Holds | None |
| [A batch with an interval's event](bugs/interval-event-shows-in-exclusion.md) | Holds | Refusing that batch gives a total without it, or the same exclusion. |
| [Overflow of a source's buffer](bugs/overflow-exclusion-shows-load.md) | Holds for a source that neither masks its own counts nor blocks its daemon | The first would put a relay into every producer, and the second would stop the network's traffic. |
| [Counters of processes](bugs/process-counters-show-volume.md) | Holds for the daemon's and the machine's totals | kalcount's own CPU time could be padded. That is a cost and no proof, so it is a known issue. |
| [What a daemon passes to the Go client](bugs/go-client-keeps-addresses.md) | Holds | None: the copy precedes the call. |
| [Two images of a relay](bugs/memory-images-reveal-counts.md) | No limit | Homomorphic encryption of the counters would end it. |
| [A node that misses the vote](bugs/cut-off-node-keeps-key-in-memory.md) | Holds only for designs in which one node has the whole key | That it gives an attacker nothing holds for one who controls the tally. One who has only copied the tally's memory cannot withhold the proposal. |

## Availability

| Limit | Verdict | Strongest objection |
|---|---|---|
| [Pause across a boundary](bugs/pause-excludes-follower.md) | Holds | A witness process can be stalled with `send`. Including only an empty backlog would show the load. |
| [A line that a tear can produce](bugs/log-line-excludes-busy-relay.md) | Holds for a terminal | A pipe avoids it, but lets a daemon's buffering give wrong totals. |
| [A terminated helper with a pipe to the command](bugs/helper-with-private-pipe-costs-round.md) | Holds | A tracer could see that nothing from the pipe has reached the output so far, but the helper may die with its first event. |
| [A late write that `shred` overwrites](bugs/shred-overwrites-late-write.md) | Holds for the follower and the relay | A producer that repeats the frame avoids it, so for the project's producers it is a known issue. |
| [Power loss in the enroll window](bugs/crash-in-enroll-window.md) | Holds | A clone can keep every identifier of the machine. A flag would not make the total exact. |
| [Second failure after a late return](bugs/second-failure-after-late-return.md) | Holds for some positive wait | The wait's length is a choice, as its file says. |
| [Too few consents](bugs/vanished-relays-cost-round.md) | Holds | None |
| [Last-resort join](bugs/last-resort-join-loses-report.md) | Holds | Confirming only at three nodes would let one failure exclude every relay. |
| [Clock jump without peers](bugs/isolated-clock-jump-erases-keys.md) | Holds | None |
| [Silent tally node](bugs/silent-tally-node-withholds-revision.md) | Holds for the time of one failover | 90 s is a choice for load. |
| [Two tallies](bugs/two-tallies-split-ballots.md) | Holds | None |
| [Upgrade during a join](bugs/upgrade-during-join.md) | Holds | None |
| [A relay's first dial of a saturated tally's other nodes](bugs/saturated-tally-gets-handshakes.md) | Holds with one connection per relay | With a connection to each node, the healthy ones could announce the failure. |
| [A disk image with a span disputes its own report](bugs/restarted-copy-sends-no-notice.md) | Holds if the other machine may be a copy of that run's memory | A copy of the disk alone starts another run. A random ID of the run, in both the span and the report, would tell that case apart, and needs a new field. |
