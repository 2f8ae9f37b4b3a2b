# A proposal of a new tally drops a fully endorsed successor

> Fixed by [the commit point of a successor](../successor-commit-point.md), which replaces the mechanism below. Both successors share a collector, which runs only one. `TestReturningTallyAndItsReplacementPublishOneResultPerRound` asserts it.

**Found by** an independent model, testing the fix for [withdrawals while the tally is down](withdrawal-while-tally-is-down.md), which caused it.

**How it showed.** All collectors endorsed a successor that replaced both keepers. The tally stopped, and the previous keepers proposed and installed a new one. The tally then returned, two generations 2 ran, and five rounds had two results.

**Cause.** `selectBaseChain` and `checkWithdrawal` took "not fully endorsed" from the keeper's own file, which normally lacks the tally's signature.

**Fix.** `propose` replaces a successor only after its start, if [another of its keepers answers](new-tally-forks-installed-successor.md) that it lacks it, and no collector of either generation has it fully endorsed or has a round of it. Otherwise the new tally follows that successor, after its start. `install` and `endorse` refuse to drop a successor that any collector of either generation has fully endorsed, unless its replacement has a round.

**Why the rest is open.** A keeper still installs a file with a new tally that was proposed before the endorsements, or at a keeper that has lost its own, if no answering collector has the final file. Two executions look alike to the keepers: in one the tally endorsed before it stopped, and in the other it did not. Refusing that file in both was not built. Keepers that are [restored with an abandoned successor](restored-keeper-blocks-unendorsed-successor.md) need it in the second. A relay's `network install` does not check the successors that the relay has received either; that remains to try.

**Cost.** If the tally is lost while a successor is pending, its replacement can be proposed only after the successor's start. No round runs meanwhile.

**Test.** `TestNewTallyFollowsASuccessorThatEveryKeeperHasEndorsed`, `TestNewTallyDropsNoSuccessorThatAnIncomingKeeperHasFullyEndorsed`. `TestEarlierProposalDropsNoSuccessorThatOnlyTheStoppedTallyHasFullyEndorsed` is expected to fail.
