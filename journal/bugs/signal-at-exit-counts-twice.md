# A signal just before the exit made a batch count twice

**Found by** an independent model, testing the clients.

**Symptom.** `send FILE` got a signal at a random time, and was repeated unless it had exited with 0. About 4% of the SIGKILLs, and 1 of 1,480 SIGTERMs, gave a double count.

**Cause.** After its success it removed the saved ID, restored the signals' default actions, and cleaned up.

**Fix.** It exits directly after [the confirmation](../batch-confirmation.md), with its handlers in place. Only SIGKILL in those microseconds remains, which that entry explains.

**Remainder**, found by reading. After SIGTERM, `send` waited up to 5 s for the outcome, confirmed it, and exited with 0. But `timeout(1)`, Go's `exec.CommandContext` and a service manager report a failure once they have sent the signal, so the repeat counted twice.
A command without `--batch-id` or `--batch-id-file` now confirms nothing after a signal, and exits with 3 at once. A file's repeat keeps the round, and a job's plain repeat excludes the relay.
An independent model showed that a `send` which had been stopped confirmed before it had handled the signal, in 3 of 12 runs. It now first sends itself another signal, and waits for that.
The test of that race then failed once in 6,000 attempts: one thread had taken the SIGTERM and was suspended before its handler had run, while another handled the second signal. `send` now also signals each thread, and 24,000 attempts passed.
That signal was SIGWINCH at first. An independent model showed that an inherited mask then cost 1 s at each check, and so a round at [a signal in a terminal's foreground](foreground-send-drops-sigint.md). It is now SIGCHLD, which Go unblocks in each thread.

**Cost.** A signal between the commit and the outcome, which are normally milliseconds apart, costs the round unless the batch is repeated with its ID.

**Tests.** `TestInheritedSignalMaskLeavesNoMarkerPending`, `TestSignalToAStoppedSendLeavesTheBatchUnconfirmed`, `TestPendingSignalOfASuspendedThreadIsNoticed`, `TestSignalBeforeTheOutcomeLeavesTheBatchUnconfirmed`. `TestSignalAfterTheCommitLeavesTheStatus0` now passes `--batch-id-file`, with which the exit is the same. Another model restored the default actions 1 ms before the exit, and it failed.
