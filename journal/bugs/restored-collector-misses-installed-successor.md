# A restored collector proposed a successor of a generation that had ended

**Found by** the simulation (seed 674378 of the commands profile), and an independent model that repeated it on real processes.

**Symptom.** The runbook said that a restored node fetches the current network file. It did not if the successor lacked an endorsement, and `propose --force` then wrote a file that the others refused.

**Cause.** Fetching an unendorsed successor would let the other collectors drop a keeper, so the sentence was wrong. The commands did not look at the other collectors' generations.

**Fix.** `propose` and `install` refuse a file that contradicts a generation which the node lacks, and in which its own collector has signed a result. They verify that result, so no collector can prevent a change by a claim. The runbook states what is fetched, and the simulated operator follows it.

**Cost.** One request to each collector's node per command.

**Tests.** `TestRestoredCollectorProposesNothingUntilItHasTheGenerationOfTheLatestResult`, and the scenario `installed move` of `TestRunbooksWorkWithABackupThatPrecedesAChange`. Later changes have given the seed another schedule; on the code that showed it, it passes once the operator installs the file.

## The node now fetches it

A changed runbook was no fix. A result with the collector's own signature proves that its operator has installed the successor, and makes that final. So a node installs the generations up to that of such a result, from any collector. It verifies the result first, and still takes no move of a keeper from or to several nodes.

**Not chosen.** Fetching a successor that the collector has endorsed and that the others have installed. Its operator may have withdrawn the endorsement, and an endorsement holds only on the condition that all others give theirs. Before the first result, the operator repeats `network install`, as `status` asks.

**Wrong guess.** A tester's probe seemed to lose the first round of a committed successor after a restore. The lost round was the one that ran at the restore. It had been described before the keeper grew to three nodes, so only the destroyed node had its key. With three rounds between the growth and the fault, no round is lost.

**Cost.** One download of a result. The addresses of that generation are those of the answering collector, which no signature covers. A wrong one costs rounds until `network install`, as the missing generation did.

**Test.** `TestNodeFetchesAnInstalledSuccessorOnlyWithAResultThatItHasSigned`.
