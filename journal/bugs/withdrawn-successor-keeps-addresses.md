# A withdrawn successor's addresses can stay in force

**Found by** an independent model, testing the runbooks.

**How it showed.** A successor gave a keeper three addresses instead of one. The keeper withdrew after the start. No round ran until all collectors were stopped at once.

**Cause.** At the start, the keeper signed the addresses as a membership of version 0. That overrides a shorter list, and the collectors kept returning it to each other.

**Fix.** Partial. A collector signs changed addresses that it has endorsed only once the successor has a round, which prevents a withdrawal. Until then, every node takes them from its network file. Delaying unendorsed addresses too [stopped rounds](own-copy-addresses-await-round.md), and was undone. Binding the record to its generation would change the protocol, and was not tried.

**Cost.** The bug remains for addresses that a collector installs without endorsing them. An [incoming collector](withdrawn-incoming-keeper-keeps-addresses.md) also signs at once, so that relays learn a new tally's nodes.

**Test.** `TestWithdrawnSuccessorsAddressesDoNotApply`, `TestSuccessorsAddressesAreSignedOnceItHasARound`. `TestWithdrawnUnendorsedAddressesDoNotApply` is expected to fail.
