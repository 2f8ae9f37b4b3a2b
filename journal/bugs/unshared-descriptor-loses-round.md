# A round was lost if its tally node failed just after describing it

**Found by** the simulation, in a range of seeds that had never run (13,012,838).

**How it showed.** One of three tally nodes described the first round, and failed 25 ms later until the expiry. Relays had the descriptor and counted, but no other collector's node had fetched it. A sibling described the next round instead.

**Cause.** A tally without any round begins with one whose whole enroll window lies ahead, and by then that was the next one. The draft of the earlier round was in the register, but nothing read it.

**Fix.** A registered draft that the ledger lacks makes its round due at every node, until two poll intervals before the start. The node describes it as usual, which gives the same descriptor, or a higher revision if the files have changed. The same rule completes [an unshared revision](unshared-revision-loses-round.md).

**Cost.** Such a first round can have a shorter enroll window.

**Test.** `TestRoundSurvivesFailureOfNodeThatHasJustDescribedIt`, which is scripted.
