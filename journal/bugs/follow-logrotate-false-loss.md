# logrotate with `rotate 0` or `shred` cost the round

Found by an independent model, testing the clients.

**How it showed.** With the manual's directives, the follower reported a replaced or truncated file, although no line was lost.

**Cause.** A deleted predecessor was taken for an editor's work. A rotated file was checked for truncation for as long as it was open.

**Fix.** [File events](follow-recounts-replaced-log.md) tell a copy from a new log. A rotated file that was read to its end after the writer had moved on may be overwritten, and [stays open](follow-forgets-shredded-file.md).

**Cost.** None.

**Tests.** `TestRotationWithoutAnOldLogLosesNoLine`, `TestShreddingLosesLinesOnlyBeforeTheWriterHasMoved`.
