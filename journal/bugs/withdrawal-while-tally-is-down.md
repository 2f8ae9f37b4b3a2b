# A keeper can withdraw from a final successor while the tally is down

**Found by** an independent model, testing the fixes to successors' addresses and endorsements.

**How it showed.** All collectors endorsed a successor, and the tally was stopped before its start. A keeper installed the previous file. That succeeded, with the advice to ask the tally's operator, and no round was published from the start.

**Cause.** A keeper's installed file lacks the later endorsements, so only the tally can say that the successor is final. `checkWithdrawal` proceeded if it did not answer.

**Fix.** A keeper's withdrawal needs answers from a majority of the tally's nodes, unless the replacement is final. For a tally that is gone for good, the keeper installs a successor with a new tally without endorsing it. `propose` writes one in place of a started successor while the tally does not answer, [if one of its keepers lacks it](new-tally-drops-final-successor.md).

**Cost.** A keeper must wait for the tally's return, and the tally may endorse first. A tally's `endorse` that has failed to reach most of its nodes can still be missed, so the command names each node that does not answer.

**Test.** `TestKeeperCannotWithdrawAFinalSuccessorWhileTheTallyIsDown`, `TestWithdrawalNeedsAMajorityOfTheTallysNodes`, `TestSuccessorWithANewTallyReplacesAPendingOneIfTheTallyIsGone`.
