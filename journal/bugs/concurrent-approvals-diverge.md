# Approvals at two nodes left different lists

Found by an independent model, testing the operator's tools.

**How it showed.** The first of two commands never reached the other nodes.

**Cause.** A node copied only from a higher revision.

**Fix.** Nodes merge by union. See [the approval log](withdrawn-approval-is-used.md).

**Cost.** Repeating the latest approval [stores an entry](repeated-withdrawal-of-followed-roster.md), since it may withdraw what another node has.

**Test.** `TestNodesMergeTheCommandsThatTheyHaveMissed`.
