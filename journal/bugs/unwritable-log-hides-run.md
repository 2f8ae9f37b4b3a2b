# A run that can write nothing to its log is missing from the total

**Fixed** by [event streams](../event-streams.md). The next run names the hidden one as its predecessor, which breaks the chain. Tests: `TestOnlyACleanRestartKeepsTheChain`, `TestEachLossBreaksTheChain`. The rest of this entry describes event protocol 1 and its tests.

**Found by** an independent model, testing the clients and `kalcount send`.

**How it showed.** Each write of a job to its followed log failed, and the batch relay was included with 0 of 100 events. A daemon's run passes for downtime, up to `max_source_gap`.

**Cause.** The log is the writer's only channel. The follower reads the same bytes if a program starts and cannot write, and if it never starts.

**Fix.** Open. `EventLog` now [raises and accepts no event](event-log-hides-failed-writes.md), so the program knows, but the relay does not.

**Left to try.** `EventLog` could take the socket's path, and create a run file if heartbeat 0 fails. An independent model showed that such a file excludes the unchanged relay. It was not built: it needs a new parameter, write access to the run directory, and space there.

**Cost.** None.

**Test.** `TestRunDoesNotStartWithoutItsFirstHeartbeat` in `examples/python-log`, whose check of the follower is expected to fail.
