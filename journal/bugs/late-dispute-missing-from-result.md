# A result's file lacks the flag of a copy that the tally knew before most votes

**Verdict: part of a [proven limit](copy-reaches-tally-after-closing.md),** [checked](../proof-review.md) by a model that did not write the proof. Flagging such a copy would give a round two files where it now has one.

Found by an independent model, checking the first proof of that limit.

**How it shows.** Keeper 0 has voted, and half of the keepers or more have not, as during an outage. A copy of an included relay then sends its conflict notice. The site and `results` show a late dispute. The result's file has no `disputed` flag.

**Cause.** Each vote signs the proposal with its flags, and a keeper votes once. The total could not change in any case, because keeper 0 has erased its key.

## The proof

The brief promises one result, byte for byte, and does not bound the faults. Nothing keeps that promise if every disk is reverted. kalcount keeps it while **any one keeper** has its present `round-keys/`, because a second proposal needs that keeper's vote, and so its key.
The first proof used only the weaker condition of a majority of such keepers, and so began at the majority's vote.

Take any protocol that keeps the promise under that condition, and a run without a copy that publishes the file F. Let t be the first moment at which some keeper K has made its last write to `round-keys/` in that run.

1. The other keepers are down from t on. A copy's notice reaches the tally, and then they return.
2. The run goes on, and F is published. Then every machine is reverted to t, except K's `round-keys/`, which has not changed since. The same notice and the same return follow.

Every party has the same state and the same messages in both. In the second, the brief forbids any file but F. Publishing nothing would break it too, and in the first it would let any one relay cost all healthy relays the round. So the first publishes F, without the flag.

In kalcount, t is keeper 0's vote, and the tally [adds flags](copy-reaches-tally-after-closing.md) until exactly then. A further phase would move t to its own first write, and the same two executions would follow that. So every protocol has such a window, of any length, but how often it opens is a choice. With that phase, keepers that are already down at keeper 0's vote would leave the flags open. It would cost a second write-once record beside each key, with its own agreement among a keeper's nodes.

## The attempt

[The patch](../experiments/majority-decides-disputes.patch) has the best rule that we found, for keepers of one node. The keeper whose vote completes a majority decides the flags. Those before it sign the same set again for each further flag, and those after it wait for its vote. That needs no new format of the result, and cannot split the votes.

| | Today | With the patch |
|---|---|---|
| A notice after keeper 0's vote, before the majority's | A late dispute | In the file |
| Execution 2, simulated with three keepers | The same bytes | **A second result** |
| Keepers that must keep `round-keys/` for one result | Any one | One of the later half |
| A later keeper's key, while an earlier keeper other than keeper 0 is down | Is erased | Is kept |

It also leaves the window from the majority's vote on. One result outranks a flag that the list of rounds has anyway, so it is not merged.

**Rejected on paper:**

- The tally adds the flags when it assembles the result, which [every collector reserves](lost-disk-forgets-reserved-result.md). Reservations are in `state/`, which may be old everywhere.
- The minority signs again once a majority has voted with more flags. We first thought that safe. But only `state/` records the second vote, so one reverted keeper can then tip the majority back.
- Keeper 0 gets the proposal only while a majority answers. That narrows the window, and keeps the running keepers' keys alive in the others' outage.

**Is `verify` wrong instead?** No. A copy can appear after the publication, so no file can exclude one. `verify` claims only what the signatures prove, and says that later disputes are in `results` and on the site.

**Tests.** `TestNoticeAfterTheFirstVoteGivesNoSecondResultWhileOneKeeperHasItsRoundKeys` runs both executions, and fails with the patch. `TestNoticeAfterTheFirstVoteIsListedAsALateDispute` shows what readers see.
