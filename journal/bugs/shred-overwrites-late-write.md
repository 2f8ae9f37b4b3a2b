# Partly open: `shred` without `delaycompress` destroys a daemon's late write

**Found by** an independent model, testing the fixes of `send`.

**Symptom.** With `compress` and `shred`, about 2% of the rotations excluded the relay. No total was wrong.

**Cause.** logrotate signals the daemon, and compresses and shreds the old file without waiting. A daemon that handled the signal up to 100 ms later wrote its next frame to that file, or took the shredding for a truncation.
With rotations in the last 70 ms of a second, the Python example lost 23 of 48 rounds. The two producers that reopened sooner lost none of 96, and at other times none of the three lost any of 144.

**Wrong guess.** We first held that no fix exists, because the bytes are then in no file, and only required `delaycompress` in the manual. That proof looked at the follower alone. The producer can see the rotation before it writes.

**Fix.** Before each write, a producer reopens the log if its path names another file. With `create`, that precedes the compression. The Go client and both examples do so, and it is a rule for other producers.
A path without a file changes nothing, because logrotate would move a file aside that the daemon had created first.

**What remains** is a write that still reaches the old file after gzip has read it: from a producer without this rule, or one that is paused between its check and its write. The relay is then excluded.
For the follower and the relay that is a limit: the bytes are destroyed, and they cannot tell whether those had an event, which the total would lack.

**Open.** For the project's own producers it is no limit, because they could check the path again after each write, and repeat the frame in the new file.

**Attempt.** We built that for the Go client, in 33 lines ([patch](../experiments/repeat-frame-after-rotation.patch)). It passes the test below and the client's others, and was not run with a real follower. We did not merge it.
It changes which raw events every log's writer holds, and still takes a shredding between its check of the path and that of the size for damage. The C example would need a buffer without a bound, or only idle relays would survive.
The gain is one relay's round after a pause between two system calls during such a rotation, which `delaycompress` avoids. No total is wrong either way.

**Regression**, found by reading. The Go client first used `os.Stat`, whose results left the size of each past frame in the heap. It now keeps them on its stack, which it erases.

**Cost.** Two `stat` calls per write, and the round in that remaining case.

**Tests.** `TestGoClientLeavesAShreddedLogBeforeReopenLog`, `TestExampleInCLeavesAShreddedLogBeforeItsSignal`, `TestShreddingBeforeReopenLogIsNoLoss`. The case "write between the compression and the shredding" in `internal/logfile` requires the exclusion. `TestWriteAfterTheCompressionOfTheLogIsRepeated` is expected to fail.
