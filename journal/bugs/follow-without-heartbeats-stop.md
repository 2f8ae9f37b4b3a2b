# Every stop of a follower of a log without heartbeats cost the round

The mark at each start was replaced by a [log run](stopped-follower-reports-zeros.md).

Found by an independent model, testing the clients.

**How it showed.** In batch mode, a restart of the follower on an idle log excluded the relay.

**Cause.** The follower said no goodbye, because its writer might go on, and the next start would skip those lines unnoticed.

**Fix.** A clean stop leaves its time in the run directory. If the log is newer at the next start, the follower declares the ticks up to its last write lost. That also covers a daemon with heartbeats that ran while no follower did.
Without heartbeats it also announces a source that stands for the pause, over the socket or else in a [run file](unseen-run-passes-for-downtime.md), so that the relay reports the round only after the next start has looked at the log.
If it cannot write the record, it says no goodbye, as before.

**Not chosen.** A plain goodbye turns the exclusion into a wrong total, and so did the first version if the follower came back after the round's end, or to a rotated log, as another independent model showed.
So a log without heartbeats must be unchanged, by the change time of its file or directory. A mark at each start covers a follower's crash.
A third model got lines past that: a reboot removed the run file with a tmpfs, a link moved, and a writer still used a rotated file. So the pause goes over the socket, links count as changes, and such a writer prevents the goodbye.
A fourth found that two stops in one second gave their pauses one ID, which the relay took for ended. The ID now has the mark's full time (`TestTwoPausesInOneSecondAreTwoSources`). The log's size or modification time in the record would depend on events.

**Cost.** One empty file per log. After a follower's crash, a rotation before its next start costs the round of that rotation too. A follower without heartbeats that stops for good, or whose log a reboot removes, still costs that round.

**Test.** `TestFollowerOfAnIdleLogStopsCleanlyAndNoticesLaterLines`, `TestFollowerNoticesLinesSinceTheStartOfOneThatCrashed`.
