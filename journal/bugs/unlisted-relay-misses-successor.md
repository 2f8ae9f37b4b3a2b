# A relay that no roster listed got no successor

Found by an independent model, testing the operator's tools.

**How it showed.** Once listed, it never found the new tally.

**Cause.** The tally ended the handshake of its key.

**Fix.** If the network has changed, the tally answers the first request of such a key with a refusal that carries the signed changes. It decodes nothing, and closes the connection within the limits of a handshake.

**Rejected designs.** Admitting the key as a relay would give any stranger a held connection.

**Cost.** Anyone can read the successors and the tally's addresses, which the network file publishes anyway.

**Test.** `TestUnlistedRelayLearnsTheTallysNodesFromItsRefusal`, `TestUnlistedKeyGetsTheNetworkUpdateAndReachesNoHandler`.
