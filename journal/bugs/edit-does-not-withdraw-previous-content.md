# An edit kept its previous content approved if the new one was the latest approval

**Found by** an independent model, testing the operator's tools.

**Symptom.** An operator edited the configured measurement to epsilon 3, approved a correction, and wrote that to the file. Rounds later used epsilon 3.

**Cause.** `Log.Replace` returned before the withdrawal if it had no entry to append.

**Fix.** It always withdraws the previous content, and skips only the new entry.

**Cost.** None.

**Tests.** `TestEditWithdrawsThePreviousContentIfTheNewOneIsTheLatestApproval`.
