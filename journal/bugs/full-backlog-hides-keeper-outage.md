# A full backlog of seals hid a keeper's outage

**Found by** an independent model, testing the fresh layer at the seal, which put it on every relay's path. No release has that layer.

**Symptom.** A keeper was killed after 78 of 120 relays had reported. The other 42 were excluded while it was down, although the result then waited for it.

**Cause.** A replicated tally counts a keeper's outage only while a relay waits at the node, and took only an enrollment for a sign of that. The waiting seals had filled the backlog of 32 MiB at every node, so no further one got a grant.

**Fix.** A request for the grant of an enrollment that gets none is such a sign too.

**Failed attempt.** At first every such request counted. A relay that gets grants and can upload nothing would then move the deadline for as long as one node cannot reach a keeper.

**Not chosen.** Releasing the backlog while a keeper fails would let every relay upload its seal to every node.

**Cost.** None: a relay could already keep the outage going by repeating its enrollment.

**Tests.** `TestRelayThatAwaitsAGrantKeepsAKeepersOutageGoing`, `TestRelayThatUsesNoGrantDoesNotKeepAKeepersOutageGoing`.
