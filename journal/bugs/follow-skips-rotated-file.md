# `send --follow` skipped rotated files

Found by an independent model, testing the clients. A second one, testing the public interfaces, found the same through a symbolic link.

**How it showed.** A daemon rotated by size to `events-N.jsonl` during a burst. 23,000 of 119,000 events were published, and `send` printed nothing. logrotate's `olddir` and `extension` did the same in a stall below `--max-lag`.

A third model found the opposite error: `events-10.1` was taken for a rotated `events-1`, which cost the round.

**Cause.** After two rotations between two polls, the follower looked for the file in between only under names that begin with the log's, in the directory of the unresolved path.

**Fix.** The follower resolves the path at each poll, and reads inotify's events of the directory. They name every file that has had the log's name, in order, also across a stall. It opens each under its present name. One that has left the directory is a loss,
and so is a new file that no event explains. A change is visible before its event is queued, so the follower lists the directory, which waits for the kernel's lock, before it concludes that an event is missing.

A later tester saw a round lost when the log's name became a link to another directory, which no watched link explained (`TestLogMayBecomeALink`).

**Not chosen.** Searching all names misses `olddir`, and takes a neighbour's log for a rotated file. A line count in the heartbeat would work on every system, but not for the logs that exist.

**Cost.** kqueue merges a directory's events and omits the names, so on FreeBSD a rotation between two polls now costs the round. A follower needs one inotify instance.

**Tests.** `TestRotationsBetweenTwoPollsSkipNoFile`, `TestLinkMayMoveOnceBetweenTwoPolls`, `TestRotationWithoutFileEventsIsALoss`, `TestLogOfAnotherDaemonIsNoRotatedFile`.
