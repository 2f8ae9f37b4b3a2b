# A log is followed without a stored position, and covers only the time between heartbeats

**Replaced** by [a follower that only copies bytes](event-producers.md), after [file events](bugs/follow-skips-rotated-file.md), [stop times](bugs/follow-without-heartbeats-stop.md) and [numbered heartbeats](bugs/follow-unflushed-buffer.md) had been added to it. It still stores no position, for the reason below.

## Problem

The manual advised `tail -f events.jsonl | kalcount send`. Of 100 events it delivered 0 after a rotation, and 110 after a restart of the pipeline. The relay was included
both times. Three things are hidden behind a pipe: lines that were missed, lines that are repeated, and a writer that has gone elsewhere.

## Where to continue after a restart

Only the last option was built.

| Option | Outcome |
|---|---|
| Store the offset, as log shippers do | Rejected. An offset divided by the line length is the relay's unmasked event count, and it outlives the log. It also gives the backlog no times, so a restart across a round's boundary moves events between rounds. |
| Time stamps in the log, and the relay's cursor as the position | Exact, and stores only a time. But the source ID must survive the follower, rotated and compressed files must be searched, the daemon's restarts and clock steps must be reconstructed, and a relay that has forgotten the ID counts twice. That is a second implementation of the event protocol, for daemons that could speak the first. Postponed. |
| Start at the end, and let a restart be a gap within `max_source_gap` | Rejected. The follower knows that it has missed lines, and known losses cost the round. |
| Start at the end, and declare a loss unless the log was idle | Chosen. A stop during writes says no goodbye, and a start during writes declares its first tick lost. A reboot in the right order keeps the round. |

## What shows that the log is still written

| Evidence | Outcome |
|---|---|
| The follower is running | It is what `tail -F` offers. A daemon with a new log path gives zeros for good. |
| Any recent line | The exclusion of a quiet relay would publish its load without noise. |
| A process has the file open for writing | It needs no change of the daemon. But a lease needs the file's owner and `/proc` the writer's user, both only on Linux, and a full disk goes unnoticed. |
| A heartbeat line every second | Chosen. It does not depend on load, and passes through the same writes as the events. The daemon already writes kalcount's event format. |

## copytruncate

Reading the rest from the copy cannot be exact, because the rotation itself drops the lines between the copy and the truncation. With a writer of about 860 lines a second,
100 rotations by read, write, fsync and truncate left 137 of 9,473 lines in no file, at 97 of the rotations. The follower has read only some of those. So a truncation costs the round.
It is detected by a hash of the 256 bytes before the offset, because the size misses a file that has grown again.

## What a pipe may claim

`send` cannot tell `tail -f` from a daemon, and `tail -f` was the only long-lived pipe in the manual. So by default a pipe is a batch source, and a continuous relay without a daemon
makes it fail with the setting to change. That breaks `daemon | kalcount send`, visibly, until the operator adds `--continuous`. The other default would have kept the wrong totals.

## A forwarder's stall is not empty time

A daemon that stalls has no events. A follower that stalls has a backlog, whose lines may belong to either side of a round's boundary. Filing it before the stall adds to one round, and filing it
after adds to the next; a gap excludes only one of them. So the follower closes its own ticks, after it has read to the end, and declares a stall beyond `--max-lag` lost.

## Checks

24 relays and 3 keepers ran as processes, with rounds of 10 s, negligible noise, and about 97 events a second per log. Each cell is counted / written.

| Fault in round 1 | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| None; a rename with a reopen 0.5 s later; a relay that is down for 2 s; a `--continuous` pipe | 970 / 970 | 971 / 971 | 968 / 968 |
| The daemon pauses for 1 s | 873 / 873 | 971 / 971 | 968 / 968 |
| copytruncate; the follower is killed and restarted | excluded | 971 / 971 | 968 / 968 |
| The follower is paused for 5 s across the end of the round | excluded | excluded | 968 / 968 |
| The daemon moves to another file | excluded | excluded | excluded |

The first version polled every 100 ms at any phase, and 9 of the 29 included counts of four rounds were off by one event, which had moved between rounds. Polls now fall on the second boundary, and none is.
An event that is written within the follower's scheduling delay after a boundary can still move.
