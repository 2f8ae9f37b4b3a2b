# A restored keeper cannot drop an abandoned successor for an unendorsed one without a round

**Found by** an independent model, testing the runbooks.

**How it showed.** A keeper's backup held a successor that replaced the only other keeper, and from which it later withdrew. The tally was lost for good, and all installed a successor with a new one. The keeper was restored before that had a round. `network install` refused both the current and the previous file.

**Cause.** `isSuccessorSuperseded` needs a round, which needs this keeper, or every endorsement, which needs the lost tally. The other keeper's answer does not count, because the abandoned successor omits it.

**Fix.** None. Accepting a replacement that all its other collectors confirm was analyzed and not implemented. None of them takes part in the installed successor, so they answer alike if that has published rounds and its collectors are only unreachable. The keeper would then drop a generation that has results.

**Cost.** No round runs until the keeper is restored from a backup without the abandoned successor.

**Test.** `TestUnendorsedGenerationWithoutARoundReplacesAStartedSuccessor`, expected to fail.
