# One wrong clock stopped all rounds if a successor moved another keeper

**Found by** an independent model, testing the operator's tools.

**Symptom.** In a network of two keepers, a successor moved one. Another collector started with its clock on the other side of that successor's start. It never got the agreed time, and no round was described.

**Cause.** Its own clock [selected the moved keeper's address](successor-address-applies-early.md), and outvoting that clock needed that keeper.

**Fix.** While the time is unconfirmed, a node that reaches no majority of a collector's nodes tries the addresses of each other generation in turn. The key is pinned, so a wrong address does no harm.

**A regression,** found by an independent model, testing the fix: at first one answering node ended the search. If a successor moved two of three nodes, a brief outage at the start left the node at the wrong addresses, without a vote on the time, for good.

**Not chosen.** Bounding the time by the latest stored round. That helps neither an empty disk nor a clock that is ahead.

**Cost.** While the time is unconfirmed, a moved collector that returns can be noticed one failed poll later for each of its other addresses.

**Tests.** `TestWrongClockIsOutvotedByAKeeperThatASuccessorMoves`, `TestAddressTrialLeavesAGenerationOfWhichOnlyAMinorityAnswers`.
