# A suspended command kept a following collector from stopping

**Found by** an independent model, following up other testers' leads.

**Symptom.** The node logged "stopping", and had not exited after 40 s.

**Cause.** The roster's poller waited for the directory's lock without a context. So did a start with an edited file.

**Fix.** Both take the lock without blocking, and try again.

**Cost.** None.

**Tests.** `TestFollowerDoesNotWaitForTheLockOfACommand`, `TestNodeStartsWithAnEditWhileACommandHoldsTheLock`.
