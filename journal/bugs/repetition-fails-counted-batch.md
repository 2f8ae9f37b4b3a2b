# A batch was told that its events were not counted, and counted

**Fixed** by [event protocol 2](../event-streams.md). Batches are independent transactions. Test: `TestBatchCountsOnceAndOnlyIfItCommits`. The rest of this entry describes event protocol 1.

**Found by** an independent model, testing the fix for [repeated batches](resent-batch-exits-zero-in-lost-round.md).

**How it showed.** In batch mode, a piped batch of 7 events was open. An unreadable file of 7 was sent, and repeated after a `chmod`. The operator removed the record that the relay named, and sent the file again. The piped batch exited with 1 and "events were not counted in a round". It was repeated, and the total was 21.

**Cause.** While a failed batch's record exists, `explainUncounted` answers every tick of the round as uncounted, although the relay applies it. Removing the record makes the round reportable, and the client keeps the answer. That fix added this trigger; a command with an invalid flag value leaves such a record too.

**Fix.** None, and none was built. It remains to try giving up the round once a source with applied events has had that answer, or answering so only to sources that connect while the record exists.

**What an operator can do.** Do not remove the record if another batch was running beside it. The relay then withholds the round.

**Cost.** None.

**Test.** `TestByeOfAnOpenBatchAgreesWithTheReportAfterAnotherRecordIsRemoved` is expected to fail.
