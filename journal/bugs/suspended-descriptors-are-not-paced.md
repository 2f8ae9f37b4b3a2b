# Descriptors for suspended relays needed no grant

**Found by** a model, reading the tally's downloads.

**Symptom**, by reading. Every suspended relay collected its descriptor within one poll interval, at most 5 minutes. `plan` allows half a round for that, so a large descriptor overloaded a link at the planned rate.

**Cause.** The answer to a held request leaves at the relay's next poll, so a grant for it would time out unused. Those answers were therefore exempt.

**Fix.** The answer to a held request has no descriptor, and an outdated token. The relay's next request follows on the same socket, and gets the descriptor if a grant is free at once. Otherwise the node holds it for a sync interval, and the relay tries again at its next poll.
A descriptor whose round starts within two poll intervals leaves without a grant, because there may be no further poll.
The slots of all downloads now time out by the required rate, as those of uploads do. They had kept 3 s, after which a full link got further grants.

**Not chosen.** Keeping the socket of a relay that waits for a grant needs a socket per waiting relay, which a node that suspends does not have.

**Cost.** One more status per suspended relay and round. A relay that finds no grant gets its descriptor a poll interval later.

**Tests.** `TestDescriptorsOfSuspendedRelaysNeedAGrantAtOnce`, `TestHeldRequestOfASuspendedRelayGetsOnlyANoticeOfADescriptor`.
