# A repeated batch exited with 0 in a round that its earlier record cost

**Found by** an independent model, testing the fixes to `send`.

**How it showed.** `send FILE` failed before its first event. After a `chmod`, a rename or a hard link, the repetition exited with 0, and the batch relay did not report.

**Cause.** The record's name [has the change time](other-file-clears-batch-record.md), so the repetition did not find it. A relay goes on confirming events beside an unsent batch's record.

**Fix.** Half of the name's hash has only the inode and the modification time. A `send` that finds an exited sender's record with only that half in common renames it to a failed batch's (`AbandonAmbiguousBatches`), and waits 2 s for the relay's next listing. The relay knows the mode and the round. If the record costs the current round, it is not counting and names the record, so `send` fails before its first event. `status` names an unsent batch's record too.

**Cost.** The operator must remove the record, and until then every `send` of that round fails. The refused command leaves its own record, because its events may be new ones; the next repetition removes it. A relay that stalls throughout the 2 s may accept events before its listing, and still withholds the round.

**Test.** `TestRepetitionAfterAChmodMarksTheEarlierRecordAsFailed`.
