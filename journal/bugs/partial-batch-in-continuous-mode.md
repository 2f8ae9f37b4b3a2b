# A relay in continuous mode was included with a part of a failed batch

**Found by** an independent model, testing the clients and `kalcount send`.

**How it showed.** Beside a healthy daemon, a batch got SIGTERM, its pipe ended within an event, or its file changed. `send` and the Python program exited 1, but the relay was included, with 40 of 100 events in one case.

**Cause.** The source said an ordinary goodbye. Only the batch's record had the failure, and a relay in continuous mode ignores records.

**Fix.** A batch that fails after its first event, with [input unsent](signaled-pipe-misses-unwritten-events.md), declares a loss before its goodbye, in either mode (`abandonBatch`, and `discard_open_tick` in Python). One that fails earlier sends no event afterwards, and costs a daemon's round nothing. A terminal holds no batch.

**Cost.** Such a batch costs the daemon's round, as a kill already did.

**Test.** `TestFailedBatchIsALossOnlyAfterItsFirstEvent` in `cmd/kalcount`, and `TestProgramDeclaresALossOnlyIfItsLastLineIsAPartOfAnEvent` in `examples/python-source`.
