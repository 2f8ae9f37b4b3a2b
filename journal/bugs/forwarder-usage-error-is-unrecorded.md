# A forwarder with a usage error left no record

**Found by** an independent model, testing `send`.

**How it showed.** After `send --follow --timeout 60 LOG`, `job | send --follow`, `send --continuous FILE` and the like, 10 of 10 batch relays were included with 0 of 10 events. `--max-lag 1s` printed the usage line instead of its limit.

**Cause.** Only a batch recorded a usage error. A forwarder relied on a gap, which a relay that needs no daemon does not have. The durations were checked together with the argument count, whose error the root command replaces.

**Fix.** Off a terminal, every form records a failure before it has a source, in `recordUnsentInputs`. A followed path is recorded like a log that cannot be opened, and any other input as an unsent batch. Flags are checked after the argument count.

**Cost.** If the corrected command does not follow a path of the failed one, the relay waits until `kalcount reset-sources`. A batch's record costs only its own round: in later ones the job has [not started `send`](undelivered-batch-is-missed.md).

**Test.** `TestUsageErrorOfAForwarderIsRecordedAndExplained`. `TestInvalidFlagBeforeTheSocketIsRecorded` now expects a record with `--continuous`.
