# `network endorse` refuses a successor that moves nothing

> Fixed by [the commit point of a successor](../successor-commit-point.md), which replaces the mechanism below. Only `moved` requests a move. `TestNodeChangeAfterAProposalDoesNotPreventItsEndorsement` asserts it.

**Found by** an independent model, testing the runbooks for restores and upgrades.

**How it showed.** A keeper was restored from a backup that preceded a `node replace`. Before its start, `endorse` refused a proposal with the addresses in force. It also refused a proposal that had preceded a `node replace` under v0.2.0.

**Cause.** `checkOwnAddresses` knew only the lists that this release had installed at this node.

**Fix.** Before it refuses, the command adopts the latest membership that the other collectors report.

**Why the rest is open.** v0.2.0 kept no former lists. A proposal that has copied one, and a proposal that requests a move to the same addresses, leave equal files after the upgrade. The second must be refused, because the move would not apply. Proposing again succeeds.

**Cost.** A refusal takes up to 6 s longer.

**Test.** `TestRestoredKeeperEndorsesTheAddressesThatOtherCollectorsReport`. `TestNodeChangeBeforeTheUpgradeDoesNotPreventAnEndorsement` is expected to fail.
