# A relay's crash before its enrollment hid batches, and daemons of a round without a descriptor

**Found by** an independent model, testing the fixes to the relay's sources.

**How it showed.** The tally was down, a source sent 30 events, and the relay was killed. It was then included with 5 of 35 events. The source was one of three:
a Go client with `Batch` whose `Close` had timed out or that was killed too; a follower of a log without heartbeats that had stopped without a bye; a daemon that was killed with a relay that lacked the round's descriptor.

**Cause.** [`awaited-sources`](relay-crash-forgets-run-file.md) had two exceptions. It omitted a batch that had not failed, although only `send` of a file or a pipe and the Python program keep a record. Without a descriptor it had only failed sources.

**Fix.** One rule: a source has an entry from its hello until the keepers hold the round of its last tick, whatever its kind and state. A round without a descriptor is not held.
A running source's entry is then an upper bound, which the next run limits to its own start, so that no tick causes a write. The sources that the relay has dropped from its table share one entry, which no source can clear.

**Cost.** One write for each batch in a round that is not yet enrolled, and two for a source in a time without a descriptor. There, the entry of an ended source has its last second, as a checkpoint does.
If a daemon crashes with a relay that holds no current or later descriptor, the round of the relay's next start is lost, even if the crash preceded it. A source that connects again costs nothing.

**Tests.** `TestBatchWithoutAByeSurvivesARelayCrashOnlyIfItConnectsAgain`, `TestRelayWithoutADescriptorRemembersItsDaemonsAfterACrash`.
