# Old disks deny a published round

**The limit below is [removed](outage-is-no-witness.md).** Its proof rested on the manual, and not on the brief.

Found by a check of the argument that this was a limit.

**How it showed.** The tally and two of three keepers started from disk images that preceded a published round, without `kalcount restore`. The third keeper had the result, and was stopped. All three answered 404, and marked no unknown period.

**Cause.** A state directory witnessed all time since its creation. An old disk has the files of a node that was stopped for that long, and the argument was that such a node must say that the outage has cost those rounds. It need not say so before the others have answered.

**Fix.** A node witnesses the time since its own start, which polls now carry, and its complete ranges. The time since the directory's creation counts only once every collector of the generation has answered. At each start, a node also forgets that the periods of its open rounds are complete.

**Rejected.** Never counting the time in which a node was stopped. Every outage of half of the collectors, such as a power failure of a small network, would then stay `unknown` for good, and `kalcount results` would warn of lost rounds.

**Cost.** If so many collectors are stopped at once that the others are no witnessing quorum, that time is `unknown` instead of `not_run` until all have answered.

**Limit.** If every collector has lost the round, and half of them by an old disk, all disks and messages equal those after an outage of these collectors in which the round did not run. The manual promises `not_run` for that. `kalcount restore` marks a state directory, so its time stays unknown.
Likewise, a majority of keepers whose old disks have the round open equal keepers that never voted, and abort it.

**Test.** `TestOldDisksDenyNoRoundThatAStoppedCollectorHas`, and `TestRoundIsDeniedOnceEveryCollectorHasAnsweredFromADiskThatPrecedesIt` and `TestOnlyKeepersWithOldDisksAbortAPublishedRound` for the limit. The simulation's reader exempts only the limit.
