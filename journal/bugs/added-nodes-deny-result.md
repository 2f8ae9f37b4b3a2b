# A node denied a result after it had polled a keeper's added nodes

Found by the simulation, in one of 4,000 schedules (seed 502861).

**How it showed.** A keeper had grown from one node to three. 13 ms after the tally had published a round, another of its nodes answered 404 for it.

**Cause.** Two nodes of a keeper counted as witnesses that a round has no certificate, because a release needs it on two. A round from before the growth runs on node 0 alone, and the two had been the added nodes.

**Fix.** The witnesses must include node 0, unless the keeper has announced that it splits the round's key. Node 0 no longer lowers that announcement when the round closes, since its siblings could hear of that before they have the certificate.

**Not chosen.** Always requiring node 0 needs no announcement, but gives 503 for every closing round while the first nodes are down.

**Test.** `TestAddedNodesAreNoWitnessesOfARoundThatPrecedesTheirKeepersGrowth`, `TestFirstSplitRoundOutlastsTheLastWholeKey`.
