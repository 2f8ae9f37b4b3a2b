# A keeper's growth can cause a needless revision

**Found by** an independent model, testing with the simulation (seed 24000401). It has not been run on separate processes.

**How it shows.** A keeper grows to three nodes after a round's description. The tally describes revision 2 with the keys of revision 1. A relay that does not get it before the start is excluded, for example because its [tally node is silent](silent-tally-node-withholds-revision.md).

**Cause.** Node 0 polls its siblings before they have started, and reports `IsCutOff` until a retry succeeds. `GetPeerStatus` ignores the keys of such a node, although this one holds the whole key and needs no sibling. A new node that has reached node 0 is settled, but lists the key only once it has fetched the descriptor. If the tally polls it in between, `hasLostKey` is true. After the start that aborts no round, because the keeper decides whether its key is lost.

**Fix.** The tally drafts no revision that repeats the signed round keys, whatever made a key seem lost. It still completes a revision that one of its nodes has registered.

**Not chosen.** A node could report `IsSettled` only once it has fetched a sibling's open rounds. That covers only this cause.

**Test.** `TestKeeperGrowthCausesNoRevision`.
