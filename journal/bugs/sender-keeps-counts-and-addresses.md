# `send` and the Go client keep counts and addresses

**Found by** an independent model, testing the privacy promises.

**Symptom.** After a round's result, one image of `send --continuous` had the relay's exact count 24 times, and several clients' addresses. One bad line made `send FILE` log "rejected 1 of 90247 lines".

**Cause.** We had erased the events' buffers, and nothing that follows from them. `Status` had totals, each frame a copy of one, and the buffer's offsets were totals of bytes. Receipts, line indexes and CRCs went through
`encoding/json`. Lines were copied outside `confine.Run`, so they stayed in saved registers. The erasure test allowed `send` the 16 addresses that were meant for a daemon's own registers.

**Fix.**

- The client counts no events. A buffer's offsets start at its first byte, whose index in its chunk begins at a random value. A rejection's index is relative to its frame, and is zeroed with it.
- The numbers of replies and the CRC are formatted and parsed in place, and the reader erases its stack before each read. That also keeps the CRC of a single event, which confirms a guess of it, out of the relay's heap.
- Every copy of lines runs within `confine.Run`, except in a daemon's own call of `Send`.
- The follower runs with the relay's heap setting, and collects garbage every 3 s, because `os.Stat` and gzip allocate sizes and events.
- Line numbers go only to a terminal, and only for a batch. Every form of `send` forbids core dumps, after it has started its command.

**Failed attempt.** With the heap clean, the new test still found a rejected line's index, in the unused part of the reader's stack.
Erasing that stack afterwards left a frame's size in some runs: the garbage collector had shrunk it, so the erasure first grew it, and freed the old one. A receipt is now handled within `confine.Run`.
That put the index in the heap: inlined into another package, `Run` had always made its closure's variables escape. It is no longer inlined. The size then remained in 1 of 80 runs, because
the reader's own frames took its stack to 64 KiB, which the padding of 9 KiB did not keep from shrinking. The padding now has 17 KiB.

**Not chosen: refusing a `LogPath` on a disk.** No default writes a log. Its writer is the daemon's own code in any language, so a check in the Go client covers one of them, and one in the follower comes after the write.
A file system's type also says little: an encrypted disk is safer than a tmpfs with plain swap.

**Cost.** `Status` has lost its six counts, and `Rejection.EventIndex` of a stream has another origin. A stream's rejections have no line numbers on a terminal.
An idle follower takes 0.065% of a core in place of 0.015%.

**Tests.** `TestSendKeepsNothingDerivedFromReceivedFrames`, `TestSendErasesReceivedLines`, which now allows no address, `TestRejectedLinesAreNotCountedInALogAndDoNotFailTheBatch`, `TestEveryFormForbidsCoreDumps`,
`TestLineThatIsNoHeartbeatIsNotCopied`.
