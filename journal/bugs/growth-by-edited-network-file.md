# New nodes voted while node 0 kept a whole key

Found by an independent model, reproducing the known limits.

**How it showed.** After two addresses were added to the network file while node 0 was down, nodes 1 and 2 split a key for a revision and voted.

**Cause.** Three addresses in the present file passed for three from the start.

**Fix.** Nodes 1 and 2 split no key without node 0's announcement.

**Cost.** A new three-node keeper needs node 0 once before its first round, and `status` says so.

**Test.** `TestNodesAddedToTheNetworkFileSplitNoKeyWithoutFirstNode`.
