# Tally nodes that had missed a withdrawal signed the successor's rounds

**Found by** an independent model, testing the fix that makes [a withdrawal need a quorum](withdrawal-without-quorum.md).

**How it showed.** Nodes 0 and 1 of a tally of four were down while `network install` withdrew an unendorsed successor and exited with 0. They returned alone and described its rounds. A keeper could then no longer withdraw, and publication stopped. With five nodes they described its rounds in some runs only.

**Cause.** [The confirmation by a majority](minority-uses-withdrawn-file.md) covered measurements and rosters. A generation needed only a majority of the drafts' register, whose replicas accept a draft whatever their network file is. With four nodes that is two of three. With five, a returning node completed the majority in the second before the coordinator had copied its withdrawal. A tally of three had the same window.

**Fix.** Until a successor has a result, a majority of all the tally's nodes must confirm it for each descriptor. An earlier descriptor does not suffice, because a withdrawal can follow it.

**Cost.** One round trip between the nodes for each of a successor's first descriptors. Two of four nodes cannot describe those rounds.

**Test.** `TestTallyNodeUsesNoSuccessorThatItsSiblingsHaveWithdrawn`.
