# A node in a minority site denied a published round

**Found by** an independent model, testing the collectors.

**Symptom.** A keeper's node was cut off together with two of the tally's five nodes. It listed a published round as unconfirmed, and later answered 404.

**Cause.** Any two nodes spoke for a collector in a read quorum. The same test could keep an expired share in escrow.

**Fix.** A collector counts once a majority of its nodes answer, the node's own collector included.

**Cost.** With four or more nodes, a tally needs more of them to confirm a denial.

**Tests.** `TestNodeInAMinoritySiteDeniesNoPublishedRound`.
