# A relay was included without a flag although the tally knew of its copy

**Verdict: a [proven limit](../../docs/threat-model.md#proven-limits) from keeper 0's vote on**, checked by a model that did not write the proof.

**Fixed** until the first vote. A tally that learns of a conflict while its proposal has no vote signs it again with the flag. The set and the masked sum are the same, so the consent holds, and keeper 0 chooses one of the two as it does between two tallies. Test: `TestNoticeBeforeTheFirstVoteFlagsTheRelay`.

**From keeper 0's vote on** it is a [proven limit](../../docs/threat-model.md#proven-limits), and the flag is a late dispute beside the result.

- *The total* cannot change. Keeper 0 has erased its key, and has one sum. Withholding the result would let any relay cost the round.
- *The bytes* cannot change either, or a published round [would get a second file](late-dispute-missing-from-result.md#the-proof) after a revert that it now survives. A first form of that argument held only once a majority had voted.

**Not chosen.** Disputes in the votes, the releases or a second statement of the tally would give that execution two results.

Found by an independent model, testing known limits. This is what remains of [a conflict after the report](conflict-after-report.md) and of [its flag](late-conflict-is-silent.md).

**How it showed.** Two runs of a relay each have a daemon. One reports. The other first reaches the tally after the proposal is signed. The relay is included with the first run's events only, and is not flagged.

**Cause.** The signed proposal fixes the set and the flags, and only the copy's notice shows that there is a copy.

**Also considered.** Signing only when every keeper answers would shorten the interval, but would keep all round keys alive during another keeper's outage.

**What readers see.** The notice is [stored as a late dispute](../draft-sets-as-evidence.md), which the list of rounds and `kalcount results` show.

**Test.** `TestNoticeAfterTheFirstVoteIsListedAsALateDispute`.
