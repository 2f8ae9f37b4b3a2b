# A node could not regain a roster in use that 8 newer ones followed

Found by an independent model, testing the operator's tools.

**How it showed.** After the loss of `state/`, or an outage, it never signed again.

**Cause.** Only the state directory had that roster.

**Fix.** `approved/.in-use-*` has it, and a node adopts the files of the latest round that its collector has signed. See [the approval log](withdrawn-approval-is-used.md).

**Cost.** A copy of the roster.

**Test.** `TestApprovalsInForce`, `TestWipedLedgerKeepsTheInstalledFileInUse`.
