# A cut-off tally node kept its relays' consents if the keepers were replicated

**Found by** an independent model, testing the promises under load.

**How it showed.** With three nodes per collector, one node of the tally lost its siblings after the reports, and relays still reached it. The round expired with consents missing. With short rounds, the next reports moved those relays in time.

**Cause.** [Such a node refuses its relays](cut-off-node-withholds-consents.md) if the keepers reach the other nodes. It read that from the status of a keeper as a whole, which had the type of one node's status and left the field empty for a replicated keeper. No other reader used an empty field. Reading the code showed three more causes:

- Keepers named the nodes of the present tally, which after a succession is not that of the closing round.
- A node that reached one sibling of four, or only keepers' nodes on its own side of a partition, took itself for connected. It also kept relays that hold no round from every descriptor, which an independent model showed with real processes.
- The fourth node of four counted itself among the three coordinators.

**Fix.** A collector's status has its own type, with only the fields that are combined over its nodes. Keepers name the nodes of every tally that may have an open round, and one function reads that. A keeper's node that is cut off from its siblings proves no connection. Unless every node of some keeper tells it otherwise, a cut-off node assumes that the other nodes run. One that also lacks a majority of working keepers refuses its relays at any time.

**Failed attempt.** The first rule counted all listed nodes. An independent model showed that it refused every relay once the tally and a keeper had each added a node that had not started. It now counts the usable nodes, and those of each open round. It also took one working node of each keeper as proof that the tally's other nodes were down, although those could use the keepers' other nodes.

**Cost.** `KeeperStatus` has `reachable_tally_nodes` in place of `reachable_tally_slots`. While most nodes of the tally and of most keepers are down, relays get no status. Nor do they after a deadline, while most nodes of the tally and one of each keeper are down.

**Test.** `TestMinorityOfAPartitionRefusesItsRelaysAtTheDeadline`, `TestMinorityWithoutWorkingKeepersRefusesItsRelaysAtAnyTime`, `TestUnstartedNodesDoNotIsolateTheFirst`, `TestKeepersNameTheReachableNodesOfEachRoundsTally`, and the promise check's `consents_bypass_*`, which require the proposal before the next reports.
