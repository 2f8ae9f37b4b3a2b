# A source reported success although its round had closed without the relay's report

Found by an independent model, testing the clients.

**How it showed.** Another source was suspended, or the relay paused, until the round's publication. The relay was excluded, and a `send` that ran on exited 0.

**Cause.** Only giving up a round revoked its acknowledgments, and dropping a closed one did not. A revocation also missed a source that was reconnecting, and ended with a restart.

**Fix.** A round that is dropped before the tally has ever confirmed its report revokes them too. The revocation is a part of the source's state in the checkpoint.

**Cost.** The confirmation does not always match the result, which [now overrides it](lost-confirmation-revokes-included-round.md).

**Test.** `TestByeShowsWhetherAClosedRoundHadTheReport`.
