# Open: a result's file lacks the flag of a copy that the tally knew before most votes

Found by an independent model, checking the proof of [a limit](copy-reaches-tally-after-closing.md).

**How it shows.** Keeper 0 has voted, and half of the keepers or more have not, as during an outage. A copy of an included relay then sends its conflict notice. The site and `results` show a late dispute. The result's file, and so `verify`, show no `disputed` flag.

**Cause.** Each vote signs the proposal with its flags, and a keeper votes once. The total could not change in any case, because keeper 0 has erased its key.

**Why it is no limit.** The proof needs an execution in which the result is published already, and those keepers have forgotten their votes. That takes old `round-keys/` at half of the keepers or more, which is outside the fault model.

**Rule that would fix it** (not built). The keepers agree on the flags apart from the set, by a majority. Votes that name different flags must then be resolved, so that is a second consensus, with its own messages and a change of the result's format. It would only move the edge from the first vote to the majority's.

Without a new format, all keepers but the last could sign the same set again with more flags. The last keeper's only vote would keep the result unique while its disk lasts. After its loss, two certificates
would give one round two files, which is worse than the missing flag. A ballot is also bound to the proposal's digest on three disks.

**What no design fixes.** A notice that reaches the tally just before the deciding vote, and one just after it, give every party the same messages in the same order. That voter has the history of a round without a copy, and must vote. So only a notice that reaches a majority before their votes could be flagged.

**Further attempts,** on paper:

- The tally adds the flags when it assembles the result, which [every collector now reserves](lost-disk-forgets-reserved-result.md). That is wrong: reservations are in `state/`, which may be old everywhere, and a published round would get a second file.
- The minority signs again once a majority has voted with more flags. That is safe, but an even number of keepers, or two notices, can split the votes without a majority, so one relay could cost rounds.
- The tally withholds the result. Any relay could then cost every round.
- Keeper 0 gets the proposal only while a majority answers. That keeps the running keepers' keys alive in the others' outage.

**Test.** `TestNoticeBeforeMostKeepersHaveVoted`, expected to fail.
