# Open: a node from a backup before its keeper's growth takes a thief for a sibling

Found by an independent model, reviewing the fixes of [a limit](one-disk-obtains-share.md).

**How it shows.** Whoever has one node's disk signs a list of the keeper's addresses in which one is their own, and sends it to another collector. The keeper's nodes ignore it. Then node 0 is restored from a backup in which it is the only node. It adopts the list, and its siblings adopt it from node 0. All take the thief for a sibling, and would answer its polls with their shares of the open rounds. The test shows the adoption; the rest follows from the code.

**Cause.** A node that knows no siblings must learn them from other collectors, and nodes trust each list that a sibling passes on. Erasing the restored node's shares protects those shares only. `restore --address`, `node add` and `node replace` also install such a list before the node's first start, which then erases nothing.

**Rule that would fix it** (not built). Such a node adopts no list, and runs no round, until its operator names a sibling. That adds a step to `restore`, also where all nodes are lost.

**Remedy.** Take a new backup after `node add`, and delete the earlier ones. While a sibling runs, use `node replace` in place of `restore`.

**Test.** `TestNodeWhoseFilesPrecedeTheGrowthAdoptsNoForeignAddress`, expected to fail.
