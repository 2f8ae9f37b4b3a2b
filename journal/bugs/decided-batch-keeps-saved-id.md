# A file kept its saved ID after another form of `send` had decided the batch

**Found by** an independent model, testing the clients.

**Symptom.** `send FILE` was undecided, and was repeated with its ID and `--batch-id-file`, or as a job. A later, deliberate `send FILE` exited with 0 and counted nothing.

**Cause.** Only a command that looks up the file's saved ID removed it, so the later one took itself for a repeat.

**Fix.** Any command that commits a given `--batch-id` removes the saved copies of that ID, unless commands for that file have overlapped.

**Cost.** A listing of the run directory after such a repeat.

**Test.** `TestFileCountsAgainAfterAnotherFormHasDecidedItsBatch`.
