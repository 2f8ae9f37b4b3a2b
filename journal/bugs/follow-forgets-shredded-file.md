# The follower stopped watching a rotated file once it was shredded

**Fixed** by [event streams](../event-streams.md). Bytes that are shredded unread are in their frame's CRC. Test: `TestCorruptLogBreaksTheChainAndLaterFramesCount`. The rest of this entry describes event protocol 1 and its tests.

**Found by** an independent model, testing the clients.

**How it showed.** One of two writers did not reopen the log. After logrotate's `shred`, or a truncation of the rotated file, it appended 30 events. The relay was included with 161 of 191.

**Cause.** The follower closed an overwritten file without a watch if some writer had moved to a newer one.

**Fix.** Such a file stays open like any rotated one, so later lines count, and it gets a [watch](follow-drops-idle-writer.md) when it is closed.
The overwriting itself is a loss if the file then ends with a new event, or if a writer has appended to it after another had left, and has not closed it. So it is if an unread write precedes the shredder's opening of the file.

**Wrong guess.** We first held that the kernel merges such a write's event with the shredder's. Another independent model measured that the opening separates them. Our first rule on that basis spared a writer that had closed the file, which a further model showed to lose 30 of 190 events.

**Two executions.** Between two polls, a rotated file is written and then emptied. In one execution both are `shred`. In the other the write is an idle writer's first since the rotation. The kernel merges their events if the write follows the shredder's opening, or the truncation is by path.
A loss in both would cost every round with `shred`. Numbered heartbeats tell them apart. The loss is also missed if the shredder opens the file between a poll's reading of the events and of the file.

**Cost.** A reader that opens the file in the first 100 ms of its shredding can cost the round. So can a shredder that opens it twice.

**Test.** `TestSecondWriterOfAShreddedFileIsReadOrALoss`, `TestWriteToAShreddedFileThatWasClosedIsALoss`, `TestShreddingIsALossWhileASecondWriterIsKnown`, `TestUnreadWriteBeforeTheShredderOpensTheFileIsALoss`, `TestUnreadWriteAndCloseBeforeTheShreddingIsALoss`. `TestFirstWriteOfAnIdleWriterJustBeforeTheShreddingIsALoss` is expected to fail.
