# A restored keeper could not drop a successor from which it had withdrawn

**Found by** an independent model, testing the runbooks.

**How it showed.** The backup held a successor that the keeper later withdrew from. Another successor then replaced the other collectors. After a restore, every command refused the current network file, and no round ran.

**Cause.** `checkWithdrawal` accepted only an answer from a collector of the generation before the abandoned one, and those were gone.

**Fix.** A final generation at the same index of the new file also proves the abandonment. It is final if a present collector has a round from its start on, or if it is fully endorsed and no collector reports a round of the installed one.
The previous file alone proves nothing and is still refused. That refusal, those of other outdated files and the runbook now say to install the current file.

**Cost.** Up to two more requests to each node, where the command used to fail.

**Test.** `TestEndorsedGenerationReplacesAStartedSuccessorThatNoCollectorRuns`, `TestUnendorsedGenerationReplacesAStartedSuccessorOnceItHasARound`.
