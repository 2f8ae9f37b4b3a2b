# The restore runbook's `network endorse` failed after its `network install`

**Found by** an independent model, testing the runbooks.

**How it showed.** A restored keeper installed the current network file and repeated its last endorsement, as documented. That failed with "less than 5 rounds ahead", and advised installing the current file.

**Cause.** At a stopped node, `checkNodeAccepts` required a lead time of every installed successor.

**Fix.** An endorsement of an installed successor needs no lead time if the given or the installed file has that signature already. The other checks remain.

**Cost.** None.

**Test.** `TestRestoredCollectorRepeatsItsEndorsementAfterTheInstallation`.
