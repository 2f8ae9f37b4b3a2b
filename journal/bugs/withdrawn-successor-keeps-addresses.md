# A withdrawn successor's addresses stayed in force

**Found by** an independent model, testing the runbooks.

**How it showed.** A successor gave a keeper three addresses instead of one. The keeper withdrew after the start. No round ran until all collectors were stopped at once.

**Cause.** At the start, the keeper signed the addresses as a membership of version 0. That overrides a shorter list, and the collectors kept returning it to each other.

**Fix.** A collector signs addresses that a successor has changed only once that successor has a round, which prevents a withdrawal. Until then, every node takes them from its network file.

**Cost.** Addresses that only the collector's own copy of a successor lists reach the others after its first descriptor. An incoming collector still signs at once, so that relays learn a new tally's nodes.

**Test.** `TestWithdrawnSuccessorsAddressesDoNotApply`, `TestSuccessorsAddressesAreSignedOnceItHasARound`.
