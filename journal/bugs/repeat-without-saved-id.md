# A plain repeat counted twice if no ID was saved

**Found by** an independent model, testing [the fix for repeats](repeated-send-counts-twice.md).

**Symptom.** While the collectors withheld a batch's outcome, `send` got a signal, and exited with 3. The same command, without the `--batch-id` that it had advised, counted the batch again.
That happened for `-- COMMAND`, and for a file after a reboot if the socket was on a tmpfs. Two leads were true too: a file that was rewritten with its old modification time passed for a repeat, and
a saved ID whose outcome had become `unknown` kept the status 3 for ever.

**Cause.** Safety rested on recognizing the repeat. A job's output has no identity that shows no count, and a file's was a guess.

**Fix.** The relay [reports a round only if each batch's sender has confirmed its outcome](../batch-confirmation.md). The saved ID now only keeps the round, so it serves a file only with the same change time, and `unknown` ends it with status 1.

The mark of an overlap was omitted for an empty file, which showed whether the file had an event. It is now written for every file, and ignored for an empty one.

A command that overlapped another's last moments was told to repeat, although that one had already looked for the mark: 9 of 129 such files counted twice, as an independent model showed. The holder now looks again after it has removed its lock, and a command that finds the lock removed starts anew (`TestOverlapJustBeforeTheLocksRemovalIsRecorded`).

**Failed attempts.** Four patches of the saved ID, which [that entry](repeated-send-counts-twice.md) lists.

**Cost.** A command that ends between its commit and its outcome costs the round, unless it has `--batch-id-file`, or is repeated with its ID before the deadline.

**Tests.** `TestRoundIsReportedOnlyIfEachBatchIsConfirmed`, `TestRepeatWithoutTheIDLeavesTheFirstBatchUnconfirmed`, `TestSavedIDWhoseOutcomeIsUnknownIsReplaced`.
