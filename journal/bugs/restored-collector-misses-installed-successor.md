# A restored collector proposed a successor of a generation that had ended

**Found by** the simulation (seed 674378 of the commands profile), and an independent model that repeated it on real processes.

**Symptom.** The runbook said that a restored node fetches the current network file. It did not if the successor lacked an endorsement, and `propose --force` then wrote a file that the others refused.

**Cause.** Fetching an unendorsed successor would let the other collectors drop a keeper, so the sentence was wrong. The commands did not look at the other collectors' generations.

**Fix.** `propose` and `install` refuse a file that contradicts a generation which the node lacks, and in which its own collector has signed a result. They verify that result, so no collector can prevent a change by a claim. The runbook states what is fetched, and the simulated operator follows it.

**Cost.** One request to each collector's node per command.

**Tests.** `TestRestoredCollectorProposesNothingUntilItHasTheGenerationOfTheLatestResult`, and the scenario `installed move` of `TestRunbooksWorkWithABackupThatPrecedesAChange`. Later changes have given the seed another schedule; on the code that showed it, it passes once the operator installs the file.
