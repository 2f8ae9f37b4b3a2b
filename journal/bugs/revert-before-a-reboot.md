# A revert passed for the downtime of a restart

**Found by** a model that checked the limit of [the fix for reverts](memory-snapshot-with-advancing-clocks.md), which had called this case proven. An independent model showed the second row with real processes.

**Symptom.** A machine is reverted by 10 s with its clocks. In each of these cases it was included with 50 of 60 events.

**Cause.** Only the tally's next answer shows the missing uptime, and each case had an exemption from that comparison.

**Fix** (`coverage/restart.go`).

| The revert | Now costs the round because |
|---|---|
| precedes a reboot or a stop, and the tally is unreachable | Missing time is downtime only if the stop has ended with a reading. A stopping relay asks a second node if the first is silent. |
| occurs while a daemon runs again and the relay is still down | The suspension in such a stop is kept, and applies once a heartbeat shows that a source has run in it. That can follow the reading, further restarts and the round's end. |
| precedes a restart of the tally's node, and the wall clock is set only after its answer | The gain of the collectors' time is kept, and applies once the wall clock has gained over 5 s too. |

**A wrong decision.** The first row's rule had been built and rejected, for its cost below. But a reboot is what an operator does after a revert, and the revert itself breaks the connection on which the last reading is requested. A wrong total is worse than one excluded relay.

**Cost.** A reboot with over 6 s of missing time costs the round if no node of the tally has answered the stopping relay, or if the relay has crashed before the reading that follows the round's end. That hits each relay that reboots in an outage of the tally, and each bridge whose proxy stops first. A suspension after such a stop costs the round too. A stop takes up to 8 s instead of 1 s.

**A regression**, found by an independent model: the last reading had a timeout of 1 s, so each reboot behind a proxy with a round trip of 0.4 s cost the round. Each node now has a third of what `max_source_gap` exceeds 6 s by, from 1 to 4 s (`TestStopAwaitsASlowLastReading`). Ten seconds would outlast a container's stop. A relay that must dial with round trips of over about 1 s is still excluded.

**A second regression**, from the same model: a relay that was stopped beside its running daemon, while the collectors restarted with a later time, was excluded. The third row's rule now holds in a stop too.

**Tests.** Five cases of `TestRevertAroundARestartCostsTheRound`, and `TestRevertBeforeAStopWithoutTheTallyCostsTheRoundOfARelayWithoutSources`, fail without the fix. `TestRestartThatCannotHideARevertKeepsTheRound` and `TestStopAsksASecondNodeForItsLastReading` have the other side.

## The limit

A revert between the readings around a restart passes for downtime, within `max_source_gap`, if the lost execution reaches no collector.

A machine stops cleanly, with a reading, and reboots. In one execution it is off for 10 s, starts its daemon and relay, and has a reading. In the other it starts them at once, is snapshotted before that reading, counts for 10 s while it is cut off, is reverted, and has the reading. Every party ends in the same state. The first is every healthy reboot, and with a suspension in place of the reboot it is the manual's way to take a snapshot. So some time between the last reading before a stop and the first after it is unverified in every design.

Its extent is a choice, which does not change how much can be lost. It includes a daemon that outlasts its relay before a reboot, one that starts up to 2 s before its relay, and the time after a start in which the tally is unreachable. Excluding those would hit each machine without an order of its services, and each relay that starts in an outage of the tally.

`TestRevertBeforeTheFirstReadingOfABootPassesForDowntime` asserts this. A [revert before a restart of the tally](revert-before-a-tally-restart.md) is open if the wall clock is never set.
