# A truncation hid the lines that were written while the follower was stopped

**Fixed** by [event streams](../event-streams.md). The next run names the truncated one as its predecessor, which breaks the chain. Test: `TestCorruptLogBreaksTheChainAndLaterFramesCount`. The rest of this entry describes event protocol 1 and its tests.

**Found by** an independent model, testing the fixes to `send`.

**How it showed.** A daemon that truncates its log at each start ran for a second without a follower, and started again. The relay was included with 158 of 168 events; [the rewind](follow-start-races-with-daemon.md) had introduced this. A log that was still empty at the follower's start gave 163 of 177, also before that change.

**Cause.** An empty file, or a run at offset 0, passed for proof that the file had had no lines.

**Fix.** That holds only within 50 ms of the file's birth time (`isNewAt`). Otherwise the follower does not rewind, and the file's modification time counts as a write, even if it is empty.

**Cost.** Touching an empty log while its follower is stopped, or in the 2 s before its start, costs the round. So does a daemon that precedes its follower and writes heartbeat 0 to an empty log over 50 ms after its creation; `Type=notify` prevents that. Without birth times, a log that is created in that time costs the round too.
A run that is truncated within 50 ms of the file's creation, without a follower, still passes for downtime.

**Failed attempts.** With a limit of 0, a clean reboot in which the daemon starts right after its follower excluded 6 of 8 relays, because file times are coarse and a daemon needs time for heartbeat 0. With no file taken for new, it excluded 8 of 8, against 0 of 8 with 50 ms.

**Two executions.** In one, the log is created empty. In the other it is created, gets an event and is truncated within one step of the kernel's file clock. In 986 of 1,000 trials on a disk, and 998 on a tmpfs, the second left an empty file whose birth, modification and change times were equal, as the first does. No follower runs, so no file event exists either.

That shows only that no fix exists within one step of the file clock, which is at most 10 ms. A truncation in the rest of the 50 ms leaves a modification time after the birth time, so an empty file does show it. That part is a trade-off: the stricter limits that were tried excluded clean reboots. A limit between 0 and 50 ms was not tried, nor was a separate one for the modification time of an empty file.

**Test.** `TestFileThatMayHaveBeenTruncatedCountsAsModified`. `TestTruncationOfANewFileCountsAsModified` is expected to fail. It has a truncation at 50 ms, which the two executions do not cover.
