# Followers of different logs with one path shared their record

**Fixed** by [event streams](../event-streams.md). Followers keep no record. Each heartbeat names its source, and a round needs every declared one. Tests: `TestUnnamedProducersSelectUnlockedFiles`, and "another log path" in `TestFollowedLogCountsExactlyOrItsRelayIsExcluded`. The rest of this entry describes event protocol 1 and its tests.

**Found by** an independent model, testing the clients.

**How it showed.** Two containers fed one relay, each from its own log at the same path. One follower stopped, and a job appended 30 events to its log. The relay was included with 5 of 35.

**Cause.** The path alone named a log's marks and [log runs](stopped-follower-reports-zeros.md), so the running follower removed those of the stopped one.

**Fix.** Each path has numbered slots, and the slot is part of those names. A running follower locks its slot's [file list](follow-restart-forgets-rotated-file.md), and a new one takes the free slot whose list has a file of its log.
Without a match it prefers a slot without a log run, so that the relay goes on waiting for the other log. If there are several, it takes its log to have changed until now. `reset-sources` removes the slots.

**Not chosen.** A name with the inode, the mount or the host name changes when a container or a tmpfs is created again, and the old log run would then exclude a healthy relay. Refusing the second follower would leave its log uncounted.

**Two executions.** A follower stops, and one starts with the same path and an unknown file. In one execution its container has been created again. In the other it is a second container's first start.

**Cost.** With two such logs, a follower whose file is new can end the other's pause instead of its own. The relay is then excluded until both run.
A rolling update, in which the new container starts before the old one stops, looks like two containers of which one is stopped. So it needs `reset-sources`, like any retired log.

**Test.** `TestFollowersOfTwoLogsWithOnePathKeepTheirOwnRuns`, `TestFollowerFindsItsSlotInAnyOrderOfStarts`, `TestFollowersThatPrecedeTheRunDirectoryGetDifferentSlots`. `TestFirstFollowerOfASecondLogLeavesThePauseOfTheFirst` is expected to fail.

**Regression,** found by an independent model, testing the fixes to `send`. A stopping follower released its log before its slot. A successor that started in between took a second slot, and the first one's pause excluded the relay from every later round.
The slot is now released first (`TestFollowerReleasesItsSlotBeforeItsLog`).
