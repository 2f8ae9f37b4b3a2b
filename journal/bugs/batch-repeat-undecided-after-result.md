# The repeat of an undecided batch stayed undecided after its round's result

**Found by** an independent model, testing the sources.

**Symptom.** `send` exited 3 for ever, with the advice to repeat it.

**Cause.** The relay dropped the batch IDs with the round.

**Fix.** It keeps the decisions of its last 4 closed rounds, also over a clean restart. If the result excludes the relay, every ID of that round is `absent`.

**Cost.** 14 KB per such round in a checkpoint. After a crash, an ID of an earlier round is `unknown`.

**Tests.** `TestBatchCountsOnceAndOnlyIfItCommits`, `TestBatchOfARoundThatExcludesTheRelayIsAbsent`.
