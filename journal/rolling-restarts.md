# Restarting the tally's nodes in turn

**Problem.** Two clean restarts in turn delayed a result by two grace periods, although a majority served throughout. `TestRestartsInTurnDelayNoResult` reproduced it in all six orders and downtimes that it has. There were two causes:

- The return of any node moved the deadline by a whole grace period, up to twice.
- The coordinator took its own start for an outage of the tally, since it could not know what had happened meanwhile.

**Rule.** Each answer to a poll of the round's progress says since when its sender knows that the tally has served: it has run, reached the keepers, and seen a majority of every shard. A node whose own outage has ended before such a poll adopts that time, and passes it on.
So the fact outlives the restart of every node, as long as the restarts do not overlap. A node that is back then moves the deadline only by the time in which its relays find another: 5 s, or more beside silent nodes, and at most a grace period. Their uploads then hold the deadline open as any others do.

A node that is still down keeps the whole grace period. Nothing says whether it has closed its connections, and a queued relay notices a silent node only at its turn.

**A gap that the change would have widened.** The nodes poll each other every five minutes with the shipped schedule. Two could go down and return between two polls of the third, whose commits failed meanwhile, and that round closed at its scheduled deadline while relays were backing off.
`TestFailedCommitBetweenTwoPollsMovesTheDeadline` failed before the change too. A failed commit of a report now counts as keeping a relay waiting.

| Option | Why not |
|---|---|
| A node announces its clean stop | A crash with a quick restart costs relays no more. It would need a message in the shutdown, and a second rule. |
| A restart never moves the deadline | One a second before it would exclude the relays that were uploading there. |
| Only the coordinator's own view, without the field | A restart of node 0 would still cost a grace period. |
| Add up the lost time, instead of starting the grace period anew | A relay's backoff after a long outage does not depend on the service that preceded it. |
