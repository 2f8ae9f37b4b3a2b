# The package's drop-in applied to operators' own units

Found by an independent model, testing the package.

**How it showed.** A `kalcount-backup.service` could not be loaded. The package also lacked `ca-certificates`, which `[follow_roster]` needs.

**Cause.** The drop-in was for the prefix `kalcount-`.

**Fix.** Each of the three units has its own, and the package has the dependency.

**Cost.** None.

**Test.** `TestEachDropInBelongsToOneShippedUnit`, `TestPackageDependsOnTheCertificatesThatFollowRosterNeeds`.
