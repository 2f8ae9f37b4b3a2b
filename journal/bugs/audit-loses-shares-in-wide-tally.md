# A wide tally lost the whole audit when one node failed seconds after the reports

**Found by** an independent model, testing the collectors. An earlier one had seen omitted groups with 9 nodes.

**Symptom.** With 9 nodes, the loss of one 2.5 s after the last report omitted 31 or 32 of 32 groups. The manual promises that only the shares of its last 2 s are lost.

**Cause.** A node asked one sibling per second for its shares, and all began with the same one. So a node's shares were copied once in as many seconds as it has siblings.

**Fix.** A node asks the next reachable slot in each second, and then one of the others in turn. An offset by the node's own slot was not chosen: the nodes' counts drift apart, and a node is then asked only on average once a second.

**Cost.** From four nodes on, twice as many of these small requests.

**Test.** `TestAuditOfAWideTallySurvivesTheLossOfAnyNode`.
