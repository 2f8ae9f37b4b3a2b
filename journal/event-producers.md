# Producers state what happened, and forwarders only copy

[Event streams](event-streams.md) has the protocol and the relay's side. This entry has the senders.

## Problem

Under event protocol 1, `send` inferred what a daemon had done from file events, timing and marker files. That took about 6,900 lines in the client, the follower, the run directory and `send`, and 22 known issues had their tests there. The senders and the format now have about 4,200 lines.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| How does `send` tell a crash from an exit? | It runs the command, and accepts only exit status 0. A killed `send` signals its child, or an orphan would run beside its successor uncounted. | Accepting death by a forwarded SIGTERM, as systemd does: such a daemon has not flushed its buffer. A process group for the child: it could not read a terminal. |
| When does a pipe get its heartbeat? | After one read of the pipe's capacity that began and ended in the same second, with the time of that read's end | Reading the clock later: a stall between the read and the heartbeat would put unread lines behind a valid cut. |
| When does a batch connect? | At `Close`, or when its buffer is full | At `Open`: its hello makes a relay without sources enroll, so a job that always fails would publish zeros. |
| What is the status of a batch with rejected lines? | 0, with a message | 1, as before: that now asks for the batch again, and a retry loop would count it twice. |
| Which run file does an unnamed producer take after a conflict? | Its own if that is unlocked, or else a free one | Always the same path, as designed: after an overlapping reload, two daemons would contend for one file for good while another is free. |
| How is the run file checked? | `stat` of the path, and a read of the open descriptor | Opening it each second: a daemon at its limit of descriptors would lose the round. |
| How does the follower find new files? | One `stat` a second, and inotify as a hint that only triggers that scan | Polling alone: at a million lines a second, a file of 10 MB is compressed and deleted 0.3 s after its creation. |
| Which files does a new follower read? | Rotated ones, and gzipped ones of the last 15 minutes | Only plain ones, as designed: at that rate, every restart of the follower would cost the round. |
| One Python example or two? | One module with threads, for the socket or a log | The asyncio class, which refused other threads, and its batch program, which `send -- COMMAND` replaces |

## What failed

- **A second had to fit in the buffer.** The first benchmark lost its round: 192 MiB is about 2.8 million events. A full buffer now waits while the relay is reading. Closing a frame at 64 MiB put a coarse event count into the sequence numbers, which the relay stores. So a frame that outgrows the buffer is instead freed as it is written, and cannot be resent.
- "Is reading" first meant a write in the last 100 ms. After an idle second that is false, and a burst lost 17 of 21 events in the test. A flush that finds the writer idle now counts as progress.
- A stopping follower waited for the relay to close the connection. At a reboot the relay exited first, on 1 of 3 machines, and the follower retried for a minute. It now also stops when only the heartbeat of the last receipt is left.

## What an independent test found

A model that had not written the code ran 48 real relays with 8 forms of source, and gave each a fault near every third boundary. It also probed `send` with directed cases.

| Finding | Rule now | Rejected |
|---|---|---|
| A command exited with 0 and left a writer in the background. `send` then ignored signals, and took that writer's crash for a clean exit. | The output must end within 5 s of the exit. | No delay: a `tee` in a process substitution outlives its script. |
| A repeat with an `absent` ID commits under a new one, so repeating that command counted the batch twice. | `--batch-id` must be the ID in `--batch-id-file`. | Exiting with 1 after `absent`: every such repeat would need a third command. |
| Ctrl-C arrived twice with a redirected standard input, and never in a daemon with its own process group. | `send` compares the child's group with that of `/dev/tty`. | A session for the child: `sudo` could not ask for a password. |
| A copy named like a rotated log cost the round of the next rotation, because it was sent within a frame. | A running follower skips rotated files that are older than its current one. | Listing the directory at each poll, which an idle follower would pay for |
| Python dropped its frames while it could not reopen the log. | It goes on in the rotated file, like Go and C. | |
| SIGTERM to a daemon and its relay together cost the round. | [Every sender asks for a stop timeout.](bugs/follow-reboot-loses-round.md) | |

## Speed

Millions of events per second of the sender's CPU time, from `go run -C benchmark . --parts producers`: medians of three runs on 3 cores of a machine that was otherwise busy. The same code varied by up to 30% between runs. The `cat` rows include the CPU time of `cat`.

| Change | Go client | `--continuous -- cat` | `-- cat` | `FILE` | `--follow` | Python |
|---|---|---|---|---|---|---|
| First version, with one CRC call per 4 KiB | 4.9 | 4.2 | 4.2 | 5.1 | 33 | 0.30 |
| `SendLines`; for `FILE` also a buffer of 16 MiB in place of 192 | 5.0 | 5.8 | 5.0 | 11.0 | 29 | 0.30 |
| A pipe of 512 KiB; one JSON encoder in Python | 6.4 | 6.5 | 5.5 | 11.6 | 25 | 0.42 |

The Go client's code is the same in the last two rows, so the larger pipe's gain is within the noise. With the relay's CPU time, the last row is 3.3, 3.5, 2.9, 3.8, 5.1 and 0.39. `time.Now` is 38% of `Send`. A job's output pays for the page faults of the whole buffer, since it cannot be read again.

A later profile of `send -- cat` had 26% of its time in wake-ups and context switches, and 11% in the search for newlines. These are medians of five alternating runs of 5 million events on a busy machine, for the sender alone and, after the slash, with the relay. Each row adds one change. Runs of `-- cat` that crossed a round's end are left out.

| Change | Go client | `-- cat` | `FILE` |
|---|---|---|---|
| None | 3.2 / 1.71 | 4.6 / 2.12 | 6.9 / 2.50 |
| Writes of 256 KiB in place of 64, and a socket buffer for two | 3.8 / 2.01 | 4.9 / 2.22 | 8.5 / 2.89 |
| `SendLines` counts a block's newlines at once | 4.0 / 2.05 | 5.2 / 2.40 | 9.9 / 2.97 |
| `GOMAXPROCS(1)` in every form of `send` | 3.7 / 1.88 | 6.0 / 2.54 | 12.4 / 3.24 |

The Go client's last three rows have the same code, and so show the noise. [`Gettimeofday`](experiments/client-gettimeofday.patch) in place of `time.Now` cut its CPU time from 1.65 to 1.41 s. It was rejected because it ignores the clock of `testing/synctest`, in daemons' tests too.

`Gettimeofday` is now only a filter: if it shows the open frame's second, `Send` skips `time.Now`. Under `synctest` the seconds never match. The following are medians of three alternating runs of the benchmark on a saturated machine, on which the first row is slower than the same code was before. Each row adds one change.

| Change | Go client | `--continuous -- cat` | `-- cat` | `FILE` |
|---|---|---|---|---|
| None | 4.8 / 2.31 | 4.7 / 2.23 | 6.1 / 2.61 | 11.1 / 3.21 |
| The relay [searches equal groupings once](event-scanner.md) | 4.8 / 2.35 | 5.1 / 2.43 | 5.8 / 2.59 | 11.5 / 3.46 |
| The filter | 5.9 / 2.77 (two runs) | | | |
| A new chunk is written before it is read; lines are trimmed only in a block that may need it | 6.1 / 2.63 | 7.0 / 2.72 | 8.5 / 3.38 | 13.6 / 3.51 |

Go's nil check read each new page of the buffer, so the kernel mapped its zero page and faulted again, with a TLB flush. The last two changes were not measured apart. In three further alternating runs, all changes together gave 2.59, 2.69, 3.06 and 3.55 with the relay, against 2.39, 2.33, 2.64 and 3.27. The relay takes about 210 ns of each event, in a flat profile. The idle follower varied from 0.020 to 0.049% in both versions; it has five wake-ups per poll, two of them of Go's monitor thread.

An idle follower took 0.44 to 0.74% of a core under protocol 1. One poll a second takes 0.066%, and with `GOMAXPROCS(1)` 0.039 to 0.067%, which misses the goal of 0.03%. It makes 6 system calls of its own a second, and the Go runtime turns those into 13 context switches.

- [A timerfd](experiments/follower-timerfd.patch) in place of Go's timer took 500, 461 and 404 µs a second, against 393, 670 and 499 in alternating runs: no clear gain.
- Polling slowly throughout would delay the report. Polling slowly only while the log is quiet would show load in the report's time.
- Chosen: each `ack` has the round's end, and the follower polls every 3 s until the last second. In rounds of 20 s it took 194, 300 and 314 µs a second, beside 575, 857 and 615 for the earlier follower at the same time. Four seconds would come too close to the relay's idle timeout.

## Found by reading

| Problem | Rule | Not chosen |
|---|---|---|
| A pipe as the log failed the size check at every heartbeat, and a FIFO without a reader blocked `Close`. | Only a regular file has a size. The Go client opens a FIFO for reading too, and ends a blocked write when it finishes. | Refusing pipes, which `--follow -` exists for |
| After `chdir`, a relative path lost the socket, the run file and the log. | `Open` makes the paths absolute, without removing `..`. Python connects to a long path through its directory's descriptor, as Go does. | Holding a descriptor of the directory, which a restored directory would not match |
| Python's `close` deadlocked in a signal handler that had interrupted another method. | It then leaves the work to a thread, for which the interpreter waits at its exit. | Closing within the interrupted method, whose frame may be half written |
| A follower took the end of its connection after its last write for success, also when the relay had crashed. A test failed at times because of it. | The relay confirms the end of the input, if the `hello` asks for that. | Parsing the log for its last heartbeat; sending the receipt unasked, which would not leave a heartbeat in front of an empty stream |
| A follower that was paused over two rotations skipped the files that had been compressed meanwhile, as an independent test showed. | Every scan takes a recent `.gz` file, unless it is older than an open file, or has the size and the first bytes of a recent one. | The modification time alone, which a compressor may renew: an old file would then land within a frame. The size alone, which a steady source repeats |
| Under load, 59 of 5,600 runs of 12 quick rotations lost or misordered a file. | A scan ends with two equal listings, and orders by the files' state after it: 2 of 5,600. A former log ranks as a rotated file: 0 of 16,000. | |
| A stalled `fsync` blocked `Open`, and `Send` after a broken chain. | `Open` waits at most `ConnectTimeout`, and a later failure starts a new run. A power loss before the `fsync` ends leaves [a run without a trace](bugs/run-with-wrong-socket-path.md). | Failing the start at the timeout, by which a slow disk would cost a round at each restart |

## Speed on an idle machine

With all processes on one core, every form meets its goal, and the Go client has the least margin: 3.15, 3.31 and 3.28 million events per second. On eight cores it gives 2.59 to 2.78, probably because each event then moves between the cores' caches.
No code of the senders changed for this. The benchmark now frees its own garbage before it times the client; an earlier run without that gave 2.92 on 32 cores, so that gained nothing.
Of the client's 145 ns on a Xeon, `gettimeofday` takes 42. Go offers no coarser clock without a system call.
