# A round that was described during `network endorse` made the successor irrevocable

Found by the model that wrote [the command](../changing-collectors.md), which recorded that its check is not atomic with the installation.

**How it showed.** The command checks that no round from the successor's start is described, and the node loads the file half a second later. With a descriptor in between, the other collectors refuse the successor.
The keeper ignores that round, but its record stays on disk, and after the start that record made it refuse the withdrawal and any new proposal. No round ran again.

**Cause.** Any record from the start on counted as a round of the successor.

**Fix.** A record that verifies with the previous generations does not count. So the race now ends as a late endorsement does: the next collector says to propose the change again, and the keeper's next command brings the round back.

**Failed attempts.** A lock does not make the check atomic: the other two nodes of a keeper can sign, and a signature that has left reaches the ledger only later.

**Cost.** None.

**Test.** `TestRoundOfThePredecessorDoesNotPreventAWithdrawal`.
