# A node stores which periods it knows completely

## Problem

A collector says that a round never ran when it has no record of it. That is true only if its records are complete. One flag, `lacksHistory`, stood for all of the past, and a guess cleared it.
By their names, 18 bug files concern that guess, and five were open: three wrong 404s and two lists that answered 503 for good. Each fix had added a clause, such as `departedSearchStart` or `firstStoredID`.

A test on real processes showed a sixth. Every collector was restored from a backup that preceded a published round. In 2 of 2 runs `kalcount results` then printed `not_run` and "the round never started". The result is lost in any design, but the statement was false.

## Options

| Option | Outcome |
|---|---|
| More clauses on the flag | Pairs of executions left the same disks and needed opposite answers: a [partial copy](bugs/partial-history-ends-wait.md) and a short history, an [empty generation](bugs/empty-generation-blocks-round-list.md) and an unfetched one. |
| A hash chain of rounds (design stage) | A descriptor precedes the previous round's result, revisions change its digest, and results appear out of order. No chain proves that its head is current, and restored collectors would sign a false link. |
| Stored ranges of time | Chosen. [replication.md](../docs/replication.md#history) has the rules. |

## What the design lacked

The design had one set of ranges. Building it showed these gaps:

- **That every collector has answered is a fact too.** Without storing it, an unknown period made each later restart wait for every collector, and poll departed ones for good. A second set, *searched*, follows the same rules as *complete*.
- **A range over an open round cannot be copied.** The round's result may appear after a backup, or at others than the one peer. Two keepers that were restored with such a range would have aborted a published round. Copies and restores omit those periods.
- **The file omits closed rounds.** Their records cover them, so a lost or corrupt record makes its period unknown without a further rule.
- **A restored node does not know that the network is new.** A backup from before the first start looks like a new collector, so `restore` marks the state.
- **The last round has no successor to carry the mark,** so it has `precedes_unknown_period`. An empty list has no round at all, and answers 503 until the first descriptor.
- **A read quorum holds the result, but not always a majority of its receipts.** A stored result without them now gives 503.
- **Two nodes do not speak for a collector at the publication.** The result is then on one node of each. The simulation's reader found such a denial in 6 of 900 schedules. A certified round now needs every node of the read quorum, and another round one keeper, which has any certificate on two nodes.

## Check

In half of its schedules, the simulation asks every node that lacks a published round for it, ten times a second. Its profile `restores` restores any set of collectors from backups of different ages.
After the last fix above, 1,200 new schedules with 5,185 faults and 18,789 such reads had no denial and no forgotten dispute. Three planted bugs each showed within 100 schedules. The profile `commands` combines the same reader with restores and changes of collectors.

## Denials that real processes still showed

A reader that polled every collector during restores and changes of the tally found two more kinds.

**An abort vote claimed too much.** After a restore of all collectors, each round that was open in the backups and published later was listed as `aborted`, 3 of 3. The keepers have the same disks as after a failure before their votes, so they cannot know the outcome, but they know that they cannot.

| Option | Outcome |
|---|---|
| Sign no abort in an unknown period | The round never closes at a collector that has kept its disk, and `round_overdue` stays. Not built. |
| List an aborted round as unknown unless its period is complete | A record would no longer cover its own period, so every abort in an earlier release's backup would become unknown. Not built. |
| The vote has the cause `state_lost` | Chosen. The round closes as before, and the signed fact travels with it. Such an entry still adopts a result: when the tally's former disk returned, every collector served the 3 lost results again. |

**A dropped branch did not notice.** A node inferred that it lacked a successor from a peer's later start. A new tally's generation often starts before the successor that it replaces, and the returning tally then denied the new rounds. Polls now carry the digest.
The dropped successor's incoming keeper gets no answer at all, and concluded that no round could run without it. A refused key now counts like an unknown generation.

**Half of a successor did not exclude its replacement.** In 10 of about 10,000 simulated schedules with commands, a committed successor exchanged one of two keepers, and both former keepers then installed another with a new tally. The former tally and the incoming keeper were half of their generation, reached only each other, and omitted the published rounds.
Half of a generation excludes its successors, but not its siblings. Until it has a result, half of its predecessor must witness too. A forced successor is exempt, since those collectors are gone and its nodes would wait for good.

**A collector's only node trusted itself.** It denied an ended round without a poll, since no round is published without it. With a copy of the tally running, 1 of 2,000 simulated schedules showed that denial. Every node now polls, and the two exceptions are gone.

## Cost

One small write per round and start, which nothing waits for. A 404 for a closing round takes a round trip to a read quorum, and readers can cause four more polls a second.

## Limits

An old disk cannot tell that it lacks rounds. It first counted as a witness, then [only once every collector had answered](bugs/old-disks-deny-round.md), and [now never](bugs/outage-is-no-witness.md).
Two later rules cover a [dropped generation](bugs/dropped-generation-denies-rounds.md) and a [removed collector](bugs/removed-collector-denies-rounds.md).
