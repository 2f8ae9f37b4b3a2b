# With partial links between the tally's nodes, no coordinator read all consents

**Found by** an independent model, testing the promises under load.

**How it showed.** 21 of 30 relays ran. Node 2 accepted no connection from its siblings, and could dial only node 1. The round expired with `consents: 10 missing`, although every relay had consented. With five nodes, four symmetric cuts did the same.

**Cause.** A coordinator counted only the consents at the nodes that it could dial. A node with one link to a sibling is not cut off, so its relays stayed.

**Fix.** A coordinator sends the consents and conflict notices that it has collected with each poll, and a node answers with all that it knows. A node also takes the commitment from a sibling that cannot dial it, and sends that sibling its consents.

**First attempt.** Only coordinators passed consents on. The simulation, with a new schedule in which a round expires before the next enrollment, lost 5 of 570 rounds, because a node that no sibling could dial lacked keeper 0. Letting it ask without that keeper still lost 3 of 600 with random cuts: it could close no shard, and never learned the commitment.

**Cost.** A poll for consents is as large as its answer: a byte per relay.

**Test.** `TestConsentsAndConflictsPassThroughSiblings`, and the simulation's `TestMinorityFaultAfterTheReportsCostsNoConsent`.
