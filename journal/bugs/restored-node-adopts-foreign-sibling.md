# Fixed: a node from a backup before its keeper's growth took a thief for a sibling

Found by an independent model, reviewing the fixes of [a limit](one-disk-obtains-share.md). Another has read the fix, and missed a defect that a third found on real processes.

**How it showed.** Whoever has one node's disk signs a list of the keeper's addresses in which one is their own, and sends it to another collector. The keeper's nodes ignore it. Then node 0 is restored from a backup in which it is the only node. It adopted the list, and its siblings adopted it from node 0. All would then have answered the thief's polls with their shares of the open rounds.

**Cause.** Only a keeper that knew of three nodes refused other collectors' lists, and a restore loses that knowledge. `restore --address`, `node add` and `node replace` had the same exception, and so had the fetching of successors.

**Fix.** A keeper's node takes its siblings' addresses only from its operator or from a sibling, whatever number of nodes it knows.

- A list that another collector reports is kept apart, in memory, and is never polled or forwarded. While it supersedes and differs from an own list of fewer than three nodes, the node does not count as caught up, so it neither describes nor votes, and `status` says why.
- The commands refuse to go on from such an own list if the reported one is longer. `restore --sibling` names the other two nodes, also where all are lost.
- No node fetches a successor that moves its keeper from or to several nodes without its operator's endorsement, not even from a sibling.

**Rejected.**

| Option | Why |
|---|---|
| Ignore the reported list, and run | The node would run rounds alone while its siblings run them too. |
| Still adopt lists of one address | Siblings would copy `[thief]` from the restored node, and poll the thief as node 0. |
| Name the siblings in the network file | An installed membership overrides that file. |
| Fetch no move of any keeper | `node add` at a single keeper that has lost its committed move would sign a list that ends with that move (`TestNodeThatIsAddedAfterARestoreOutlastsACommittedMove` failed). |

**Cost.** Restoring such a backup needs `--sibling`. Node 0 learns of a growth only from its own files, which `node add` writes. The simulation's growth had withheld the list from a keeper's node 0 for good in half of its runs, which that node cannot tell from the attack; it now installs it there 1 s late.

**A later finding**, by an independent model on real processes. With both siblings paused, `--sibling` in the wrong order evicted them, and two rounds expired. A second restore kept the wrong list, and `node replace` of both siblings recovered. An address that other collectors list with another index is now refused. A mistyped address still evicts an unreachable sibling: the command gets the same inputs as when the operator overrides a forged list. Nobody has checked that argument.

**Test.** `TestNodeWhoseFilesPrecedeTheGrowthAdoptsNoForeignAddress`, `TestKeeperWhoseFilesPrecedeTheGrowthSignsOnlyTheSiblingsThatItsOperatorNames`, `TestRestoredNodeNeitherFetchesSiblingsNorForwardsAMove`, and on real processes `TestKeeperIsRestoredFromABackupThatPrecedesItsGrowth`.
