# An old daemon went unnoticed in a round during which the relay was stopped

**Found by** a model, reading the fix of [an earlier bug](old-daemon-escapes-lock.md).

**Symptom.** `send` and its supervisor are both killed, and their daemon keeps running. The source's next producer is not `send`. The relay is stopped or paused for a whole round,
which needs rounds shorter than the source's retention. The buffered chain had no break in that round, so the relay was included without the old daemon's events.

**Cause.** After both kills, only the relay and a later `send` read the record of the daemon's processes. The relay wrote the old run back, which breaks only later heartbeats, and the first reader deleted the record of an ended daemon.

**Fix.** No frame counts without a check of the records that follows both the arrival of its run and the relay's latest pause. The check gives the uptime until which an orphaned daemon may have run, and the relay drops the frames up to it.
The record of an ended daemon is renamed, and keeps that uptime, because a follower can deliver those frames after any number of restarts. A record of an earlier boot covers all of that boot.

**Not chosen.** Our first rule checked only at the relay's start. It missed a paused relay, a reboot, and a record that a later `send` had removed. Failing the open rounds instead of dropping frames needs the collectors' time, which a starting relay lacks.

**Cost.** Two listings of the run directory per run and connection, without the relay's mutex. If nobody sees the old daemon end, the frames until the relay's return are lost too, and so are the source's earlier ones that had not arrived.

**Tests.** `TestOrphanedDaemonExcludesARelayThatIsAbsentForTheWholeRound`, with real processes and totals, `TestFramesBesideAnOrphanedDaemonDoNotCount`, `TestOrphanedDaemonsAreCheckedAgainAfterAPause` and `TestEndOfAnOrphanedDaemonStaysKnown`.
They replace an expected failure whose relay had no rounds, and so could not show this fix. Another model made the check return nothing, and the first test failed in its four cases with an orphan.
