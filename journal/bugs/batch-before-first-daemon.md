# A batch that preceded the relay's first daemon was told that it was uncounted, and counted

**Found by** the model that tried to fix [the same answer during a restart](counted-batch-reported-uncounted.md).

**How it showed.** A relay had no daemon. A program that did not wait until the relay counts sent a batch, and failed as uncounted. A daemon then connected within `max_source_gap` of the round's start, and the batch was in the total.

**Cause.** The relay cannot tell that from a missing `source_mode = "batch"`, and the clients took its first answer for a final one.

**Fix.** The job [asks again until the round is decided](counted-batch-reported-uncounted.md).

**Cost.** In the first `max_source_gap` of a round, such a program gets the advice on `source_mode` only after that time or its timeout. `send` and `WaitUntilCounting` still fail after 2 s, before any event is sent.

**Test.** `TestBatchJobRepeatsItsGoodbyeWhileItsRoundIsUndecided`, `TestRepeatedGoodbyeOfABatchIsCountedExactlyIfItIsReported`.
