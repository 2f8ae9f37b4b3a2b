# Other refused followers left no record of their log

**Fixed** by [event streams](../event-streams.md). The relay's declaration requires the daemon's stream, whatever becomes of the command. Test: "another log path" and "refused follower" in `TestFollowedLogCountsExactlyOrItsRelayIsExcluded`. The rest of this entry describes event protocol 1 and its tests.

**Found by** an independent model, testing the fixes to `send`.

**How it showed.** A batch relay's follower was first started as `send --continuous LOG`, `follow LOG`, the same with an en dash, `-- follow LOG`, or `--folow LOG --max-lag 5 s`. Each exited with an error, and 10 of 10 relays were included in later rounds with 0 of 200 events.

**Cause.** Only an unknown flag made a path a [possible log](unknown-flag-value-excludes-daemon.md). In the last form, `s` displaced the path.

**Fix.** The path of a refused `--continuous` is a possible log too. Beside another path, `follow` with any dashes or none stands for `--follow` if it names no file. A detached flag value displaces no path.

**Cost.** In batch mode, `--continuous PATH` with a regular or missing file costs each round until that path's follower starts, or `kalcount reset-sources`.

**Why the rest is open.** `send tail LOG` is also the command line of a batch with two paths, of which one is missing, and `--continuous < LOG` has no path. In continuous mode, `--tail LOG` beside a healthy daemon is also a batch with an unknown flag; 2 of 2 such relays were included with 200 of 400 events. A log run for it was built and removed, because it excluded healthy relays. No fix was tried for the first two. `source_count` makes a continuous relay wait for a further log with heartbeats.

**Test.** `TestUsageErrorOfAForwarderIsRecordedAndExplained`, `TestPossibleLogEndsAtTheStartOfItsOwnFollower`. Expected to fail: `TestFollowerThatLooksLikeABatchIsAwaited`, `TestPossibleLogIsAwaitedInContinuousMode`.
