# The tally endorsed a successor from which a keeper had withdrawn

Found by an independent model, testing the operator's tools.

**How it showed.** Relays followed the successor for good. Rounds stopped, or went on without the keeper that had objected.

**Cause.** A withdrawal changed only the keeper's own file, and its signature stayed in the circulating one.

**Fix.** Each command holds its own node's lock while it asks the other side's nodes, which answer from disk under a read lock. So one of two concurrent commands sees the other. The tally needs every node of every keeper to answer, and takes the highest revision. A keeper cannot withdraw once the tally has endorsed.

An independent model then dropped an endorsed successor through a node that had missed it. Such a command now asks the siblings and the tally, and a node that has the successor answers a later file without it by raising its own revision.

**Rejected designs.** A digest in the collectors' polls lags a command by up to a second, and so leaves the race. A majority of a keeper's nodes misses a withdrawal at a stopped one.

**Cost.** The tally cannot endorse while any keeper's node is down. A keeper [cannot withdraw while the tally is down](withdrawal-while-tally-is-down.md). One new message.

**Test.** `TestWithdrawalAndTheTallysEndorsementExcludeEachOther`, `TestNodeThatHasMissedAnEndorsementCannotDropIt`, `TestNodeKeepsAnEndorsedSuccessorThatASiblingsLaterFileLacks`.
