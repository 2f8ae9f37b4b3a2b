# A collector caches the records of published rounds in one file

**Problem.** A collector read the record of every stored round before it listened. On a cold, throttled disk that five networks shared, a start
took 3.3 to 6.8 s with 25 to 28 closed rounds ([several-machines.md](several-machines.md)). The cause had not been traced.

## Measurement

`writeRounds` of `benchmark/history.go`, limited to one goroutine, wrote daily published rounds of 6 keepers to a fresh ext4 image. For each run, a copy of the image
was exported by `qemu-storage-daemon` through FUSE with `x-iops-total=100`, attached with `losetup --direct-io=on` and mounted, so its cache was cold. It held only the
state directory of keeper 0. Five other keepers ran on another disk. Times run from the spawn to the log line `started`, three runs each; `/v1/rounds` listed
every round at most 0.16 s later. Reads are from `/sys/block/loopN/stat`, and opens in the state directory from separate runs under `strace`. The tally opens the same
ledger and was not measured.

| Rounds | 6ae4b6f: opens | Reads | Time, s | With the cache: opens | Reads | Time, s |
|---|---|---|---|---|---|---|
| 30 | 47 | 41 | 0.34 to 0.36 | 16 | 12 | 0.06 |
| 365 | 382 | 394 to 397 | 3.9 | 16 | 26 | 0.20 to 0.27 |
| 3,650 | 3,667 | 3,802 to 3,803 | 38.0 | 16 | 111 | 1.1 |

The time is the number of reads times 10 ms. A record has 480 bytes and costs one read, plus a sixteenth of an inode block.

**Roofline.** About 10 reads, or 0.1 s, do not depend on the history. The records of 3,650 rounds are 1.75 MB, a few large reads if they are contiguous. The rest is the
listing of `rounds/`, `results/` and `summaries/`, 33 blocks each, in which `storage.Open` looks for temporary files. Start-up thus still grows, by one read in 37 rounds.

**Limits of the setup.** With direct I/O, `e2fsck` found the image damaged after 17 of 18 runs, with either binary, which is why each run has its own copy. Concurrent
writes in the export are the suspected cause; it was not traced. Without direct I/O and without read-ahead no image was damaged, and the numbers of reads were the same within 6,
but the throttle then counts each 4 KiB. On that disk, 3,650 rounds took 44.8 s before and 5.7 to 6.0 s after.

## Options

Only the first and the last were built. The other figures are computed, for 3,650 rounds.

| Option | Reads | Assessment |
|---|---|---|
| Change nothing | 3,803 | 38 s fits in the default grace period, but hourly rounds add 91 s per year. |
| Read concurrently | 3,803 | It hides latency, and gains nothing under a limit on operations. |
| Load old rounds on demand or in the background | 110 | A file's name does not say whether its round is closed. Peers take the first `SyncResponse` as complete and count it towards their catch-up, so a partial one is unsafe, and a late one makes the collector unreachable. |
| Move closed records to an archive | 80 | Earlier releases and their backups would lose the history. |
| Append copies to a log | up to 340 | Appends that are weeks apart need not be contiguous. |
| Cache aborted rounds too | 111 | A late abort vote or a new generation changes their record, and an earlier release would not invalidate the copy. |
| **Copy the published records to one file** | 111 | Chosen. |

## Why the cache is safe

`published-rounds` is an array of the existing record type. The records stay where they were, backups omit the cache, and a collector that lacks it reads them as before.

- Publication is final, so a stale cache is only incomplete and needs no invalidation. The ledger holds every round before it listens, and the rules for catch-up and
  key erasure are unchanged.
- A copy counts only if `rounds/` lists its round.
- Before a cached round's result or summary is served, its record is read and must name the same summary. A collector that lost a result file may have fetched an
  unpublished variant since. On a mismatch it fetches the round again. The costs are one small read per result, and that a corrupt record is noticed then and not at start-up.
- The file is rewritten after 16 published rounds, or a 256th of the history if that is more, and never during catch-up. It holds the latest 65,536.
- A failed write is only logged. In the first version it stopped the collector, which a review found.

`TestOpenReadsOneFileForCachedRounds` counts the reads. The simulation's schedules are too short to write the cache, so 4,000 of them also ran with `minUncachedCount` set to 1, and passed.

## Memory over many rounds

Memory does not grow with the history either. In one run of v0.1.0 with 650 relays and 100 rounds, the tally stayed between 77 and 109 MiB after round 20, and a keeper between 67 and 91 MiB after round 40.
