# Open: an old daemon goes unnoticed in a round during which the relay is stopped

Found by reading the fix of [an earlier bug](old-daemon-escapes-lock.md).

**How it shows.** `send` and its supervisor are both killed, and their daemon keeps running. The source's next producer is not `send`. The relay is stopped for a whole round, which needs rounds shorter than the source's retention. The buffered chain then has no break in that round, so its total can lack the old daemon's events.

**Cause.** After both kills, only the relay and a later `send` read the record of the daemon's processes. The relay writes the old run back when it starts again, which breaks only the later heartbeats.

**Rule that would fix it** (not built). At its start, a relay that finds an orphaned daemon's record treats the source's frames since its stop as a break.

**Test.** `TestOrphanedDaemonBreaksTheChainWhileTheRelayIsStopped`, expected to fail. It uses the real `send` and client, and a relay without rounds, so it shows the unbroken chain and not the total. Its control, with a running relay, has the break.
