# One of two concurrent `node replace` commands was lost

**Found by** an independent model, testing the operator's tools.

**Symptom.** Both exited with 0, and one new node called itself replaced.

**Cause.** Each signed a whole list under its own node's lock, and neither looked at the outcome.

**Fix.** The command waits until each answering sibling has installed its list, and fails and removes its directory if another supersedes it. A node installs nothing while its own command holds the lock, so one of two commands sees the other. `node add` does the same.

**Failed attempts and rejected options.** Waiting for the lists that the siblings' ledgers know is not enough: a node learns one while its own command is about to supersede it.

**Cost.** A second or two per command. Beside a stopped node, from which nobody copies, it checks only once.

**Tests.** `TestConcurrentReplacementsLoseNoNodeOfASuccessfulCommand`.
