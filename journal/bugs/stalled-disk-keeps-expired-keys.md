# A stalled state directory kept expired round keys alive

Found by an independent model, testing the core.

**How it showed.** The syncs of a keeper's `state/` hung while its key volume worked. Three whole keys stayed there for rounds after their expiry.

**Cause.** Erasure was the last part of `Step`, which writes to the state directory first. The erasure of a last key also waited for the record of the key directory.

**Fix.** A second goroutine erases keys by the agreed time and the stored deadlines, and takes no lock that a write of the state holds. A running node waits at most 2 s for that record. A second model found the same in a start that hangs, which now erases expired keys after 5 s, by the rule of a failed start.

An independent model saw by reading that, if that record fails or takes longer, the next start would wait for the erased key until its expiry. An empty file `erased-START` in the key directory now stands in for it.

**Cost.** One more kind of file.

**Test.** `TestKeyIsErasedAtItsExpiryAlthoughTheStateDirectoryStalls`, `TestLastKeyIsErasedAlthoughItsRecordCannotBeWritten`, `TestStartAwaitsNoKeyWhoseErasureWasNotRecorded`, `TestStartThatHangsInAWriteErasesOnlyExpiredKeys`, `TestPeriodicErasureDoesNotTrustTheClockAtBoot`.
