# A restored keeper cannot drop an abandoned successor for an unendorsed one without a round

**Found by** an independent model, testing the runbooks.

**How it showed.** A keeper's backup held a successor that replaced the only other keeper, and from which it later withdrew. The tally was lost for good, and all installed a successor with a new one. The keeper was restored before that had a round. `network install` refused both the current and the previous file.

**Cause.** `isSuccessorSuperseded` needed a round, which needs this keeper, or every endorsement, which needs the lost tally. The other keeper's answer did not count, because the abandoned successor omits it.

**Fix.** A replacement is also final if its tally has installed it and all its other keepers answer, while no collector reports a round of the installed successor. At a tally, every keeper must have installed it.

**Cost.** The answers are the same if the installed successor has had rounds since the backup, all its other collectors are unreachable, and those that it omits have set up the replacement. An operator who then installs the replacement leaves a generation that has results, as an earlier backup always allowed.

**Test.** `TestUnendorsedGenerationWithoutARoundReplacesAStartedSuccessor`, `TestKeepersThatAreRestoredTogetherInstallTheNewTallysGeneration`.
