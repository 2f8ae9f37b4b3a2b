# Priority for a round's closing

**Problem.** With 900 relays on 5 Mbit/s, a result was published 33 s after the last report, of which 19 s followed the proposal. The keepers' requests have about 3.6 MB, which need 6 s.
A trace of every transfer showed three other uses of the coordinator's link:

- Each keeper and sibling saw the result in a poll and fetched it, while the keepers were being sent the releases. That is about 2.5 times the bytes.
- The second node found no progress, signed the proposal too, and repeated every step.
- After an outage, two rounds close together. Their proposals shared a slow keeper's link with the next round's parts, and the first expired.

## Rules

| Rule | Bound |
|---|---|
| While a closing request is in transfer to a keeper, that keeper gets no closing request or part of a later round. | A request counts for 1 s, and then for 3 s after its latest progress. One that follows a failure does not count, because it could repeat for ever. |
| Once a closing has taken 1 s and is in transfer, the node refuses fetches and begins no descriptor's download. | It ends with the publication. A closing on fast links never gets there. |
| A node does not take over from a sibling that refuses its fetches in that way. | The usual delay counts from the latest refusal. |
| It gives a sibling that has announced a proposal one poll's timeout more. Nobody fetches a proposal without a vote, so no refusal covers that time. | At most 30 s in all, as before |
| A node that lacks a result asks no keeper that has it for a step. Each answer had the whole result. | It fetches one copy. |
| A status that asks for a consent does not wait for the grant of a descriptor. | The descriptor follows in the next status. |

A poll's response no longer counts as a transfer in progress. With thousands of relays it spans several packets, and would keep a request to a hung keeper in front.

The last rule came from a run of 6,500 relays at 10 Mbit/s, in which the next descriptor left 1 s before the commitment. The consents took 17 s.

## What each gains

| Scenario | Before | After |
|---|---|---|
| Real TCP, 900 relays, 5 Mbit/s: from the proposal to the publication, with the first two rules (one run each) | 18.9 s | 8.2 s |
| Simulation, 36 relays: bytes fetched before the publication | 196 KB | Less than one sum of 32 KB |
| Simulation, two proposals to a keeper whose link has time for one: the first rule | The first round expires | Published |
| Simulation, twelve nodes at 1 Mbit/s: all bytes of three rounds, against 6.3 MB on fast links | 6.8 MB | 7.6 to 7.7 MB without the third rule, and 7.0 MB with it |
| The same: the latest result after its round's end | 13.1 s | 12.5 s |

## The largest cause was no closing

Random faults on twelve real nodes at 1 Mbit/s still made results up to 35 s late. I summed every call of one run by kind, which I should have done first. Half of all bytes, or 34 KB/s per node, answered `NetworkRequest`.
A node that follows signed rosters asked every collector's node for its latest descriptor at each poll of the source, in case it had a roster to approve. It now asks only when it has one.

| Seeds 80003, 80011 and 80013 of `-change-seeds`, with 350 faults; one run each | Rounds published of 24 | Lost with enough reports | Longest delay of a result that no fault excuses |
|---|---|---|---|
| With the first three rules | 17 | 3 | 34.9 s |
| With all, and without those requests | 22 | 0 | 15.5 s |

An independent model's run with only the first three rules also published 17, against 19 before them.

## What failed

- **The refusal alone made the takeover more likely.** The second node now lacked the proposal, signed it after its delay, and repeated a closing that was just ending. A longer delay alone changed nothing, since no delay suits every link.
- **One priority for the whole node, from 1 s after the proposal on.** Two rounds were proposed 0.3 s apart, so both were in transfer by then.

| Option not built | Why |
|---|---|
| Hold a fetch until the closing ends | The answer would repeat what the keeper has received meanwhile, and a paused node would block the fetch from others. |
| A field in the poll that says "closing" | The shipped schedule polls once a minute, and a takeover waits for at most 30 s. |
| Pause the next round's uploads too | They use the other direction of the link. |

Polls and drafts yield by [later rules](slow-link-rules.md).

**Tests.** `TestEarlierRoundPrecedesLaterOnesAtASlowKeeper`, `TestSlowClosingSharesItsLinkWithNoFetch`, `TestSlowFirstVoteCausesNoTakeover`, `TestOnlyAnApprovalFetchesItsBase`. The rules for a known result and for a consent have none of their own.
