# A proposal of a new tally puts an abandoned successor in force

**Found by** an independent model, testing the fix for [withdrawals while the tally is down](withdrawal-while-tally-is-down.md), which caused it.

**How it showed.** One keeper endorsed the removal of another. The tally was lost, and the start passed. The keeper's withdrawal was refused, and the advised proposal extended the abandoned successor, which removed the other keeper.

**Cause.** `selectBaseChain` kept every successor whose start had passed.

**Fix.** The proposal replaces a started successor that has no round, if a keeper of both generations answers that it lacks it.

**Cost.** `propose` of a new tally asks the other collectors, for up to 6 s.

**Test.** `TestNewTallyReplacesAStartedSuccessorThatANeededKeeperLacks`.
