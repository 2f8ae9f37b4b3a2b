# One wrong clock stopped all rounds if a successor moved another keeper

**Found by** an independent model, testing the operator's tools.

**Symptom.** In a network of two keepers, a successor moved one. Another collector started with its clock on the other side of that successor's start. It never got the agreed time, and no round was described.

**Cause.** Its own clock [selected the moved keeper's address](successor-address-applies-early.md), and outvoting that clock needed that keeper.

**Fix.** While the time is unconfirmed, a node that reaches no node of a collector tries the addresses of each other generation in turn. The key is pinned, so a wrong address does no harm.

**Not chosen.** Bounding the time by the latest stored round. That helps neither an empty disk nor a clock that is ahead.

**Cost.** While the time is unconfirmed, a moved collector that returns can be noticed one failed poll later for each of its other addresses.

**Test.** `TestWrongClockIsOutvotedByAKeeperThatASuccessorMoves`.
