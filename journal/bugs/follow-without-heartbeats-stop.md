# Every stop of a follower of a log without heartbeats cost the round

Found by an independent model, testing the clients.

**How it showed.** In batch mode, a restart of the follower on an idle log excluded the relay.

**Cause.** The follower said no goodbye, because its writer might go on, and the next start would skip those lines unnoticed.

**Fix.** A clean stop leaves its time in the run directory. If the log is newer at the next start, the follower declares the tick of its last write lost. That also covers a daemon with heartbeats that ran while no follower did.
If it cannot write the record, it says no goodbye, as before.

**Not chosen.** A plain goodbye turns the exclusion into a wrong total. The log's size or modification time in the record would depend on events.

**Cost.** One empty file per log.

**Test.** `TestFollowerOfAnIdleLogStopsCleanlyAndNoticesLaterLines`.
