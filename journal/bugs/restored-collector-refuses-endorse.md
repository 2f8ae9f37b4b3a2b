# A restored collector could not repeat its endorsement

**Found by** an independent model, testing the operator's tools.

**How it showed.** The runbook says to repeat any later `network endorse` after a restore. The command refused because the successor's start was too near or past, and advised proposing the change again.

**Cause.** It applied the checks for a new signature, although the file already had this collector's.

**Fix.** If the file has the signature and the successor is not installed, `endorse` makes the checks of `network install`, whose effect it then has.

**Cost.** None.

**Test.** `TestRestoredCollectorRepeatsItsEndorsement`.
