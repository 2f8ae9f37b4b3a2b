# A relay that could not list its run directory forgot a failed batch

Found by an independent model, testing the core.

**How it showed.** A batch relay had no free file descriptor at a round's end. It was included with 10 of 100 events, although `status` had named the failed batch.

**Cause.** A failed listing was taken for an empty one.

**Fix.** A failed listing keeps the earlier lists, and no round is sealed until one succeeds. `status` names the error. Only a directory that does not exist counts as empty, since no source can write to it. The relay creates it again.

**Failed attempt.** The first version kept the lists for a missing directory too. An independent model showed that a repeated batch then still cost its round.

**Cost.** A relay that may not read the directory reports no round.

**Test.** `TestSealWaitsForAListingOfTheRunDirectory`, `TestStatusNamesARunDirectoryThatCannotBeListed`, `TestRemovedRunDirectoryHasNoFailedBatch`, `TestRelayCreatesARemovedRunDirectoryAgain`; `TestMissingRunDirectoryCostsNoRound` bounds the cost.
