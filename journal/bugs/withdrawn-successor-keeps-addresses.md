# A withdrawn successor's addresses can stay in force

> Fixed by [the commit point of a successor](../successor-commit-point.md), which replaces the mechanism below. A membership ends with the generation that it names. `TestWithdrawnUnendorsedAddressesDoNotApply` asserts it.

**Found by** an independent model, testing the runbooks.

**How it showed.** A successor gave a keeper three addresses instead of one. The keeper withdrew after the start. No round ran until all collectors were stopped at once.

**Cause.** At the start, the keeper signed the addresses as a membership of version 0. That overrides a shorter list, and the collectors kept returning it to each other.

**Fix.** Partial. A collector signs changed addresses that it has endorsed only once the successor has a round, which prevents a withdrawal. Until then, every node takes them from its network file. Delaying unendorsed addresses as long [stopped rounds](own-copy-addresses-await-round.md). Those wait only until the successor's tally, and each of its keepers that answers, reports having the successor. No round is possible earlier, and a withdrawal after the start needs a collector that lacks it. Binding the record to its generation would change the protocol, and was not tried.

**Cost.** The bug remains for unendorsed addresses if the collector that lacks the successor is an unreachable keeper or a leaving tally, or loses it in a restore. An [incoming tally](withdrawn-incoming-keeper-keeps-addresses.md) is such a case.

**Test.** `TestWithdrawnSuccessorsAddressesDoNotApply`, `TestSuccessorsAddressesAreSignedOnceItHasARound`, `TestUnendorsedAddressesAreNotSignedWhileACollectorLacksTheSuccessor`. `TestWithdrawnUnendorsedAddressesDoNotApply`, in which every collector has the successor, is expected to fail.
