# State is checksummed files and append-only logs, not a database

**Problem.** A collector must make about 6,500 enrollments of 7 KB durable in each round, read them back after a
restart, and delete them together. Everything else is a few small files. The starting design suggested bbolt. A
collector may use 256 MiB, and must tell corrupt bytes from valid ones.

**Measurement.** One process wrote 6,500 records of 7,000 bytes in batches, reopened the store and read every record.
ext4 on a virtual disk, a 32-vCPU AMD EPYC VM under other load, bbolt 1.5.0 with default options. Three runs each; times
are medians, and the slowest run took up to 4.2 times the median. The program was a scratch module, so that bbolt did
not become a dependency. `BenchmarkAppend` repeats the log's writes.

| store | write, batches of 10 | of 100 | bytes written (10 / 100) | file | reopen and read | peak resident |
|---|---|---|---|---|---|---|
| log | 608 ms | 207 ms | 48 / 45 MB | 45 MB | 24 to 34 ms | 6 to 7 MiB |
| bbolt, sequential keys | 3,364 ms | 352 ms | 93 / 57 MB | 67 MB | 7 to 10 ms | 55 to 59 MiB |
| bbolt, digests as keys | 3,706 ms | 888 ms | 312 / 225 MB | 67 MB | 6 to 10 ms | 57 to 66 MiB |

bbolt reads faster because it maps the file and verifies no checksum of the data; the same mapping makes the whole file
resident. It syncs twice per commit and the log once.

**Choice.** The log: fewer bytes, a ninth of the memory, a checksum on every record, and a round is deleted by one unlink.
The cost is about 450 lines of our own and no transactions across files, which the roles do not need.

**Details that matter after a crash.**

- The checksum covers the version byte. A flipped version is therefore corruption, which the roles treat as a missing
  file, and an intact record of a later release is a different error, which stops the node and truncates nothing.
- A corrupt record in the middle of a log was at first taken for a torn tail, which deleted 99 of 100 synced records without a message. It is now reported. Later
  records are still dropped, because a prefix is an old disk, which the roles handle.
- `Open` and `OpenLog` sync what they find. A process that crashed before its own sync leaves data that is visible but
  not durable, and the next process would acknowledge it.
- A failed append truncates the log to its durable size. Linux marks pages clean after a failed sync, so a second sync
  in the next process would succeed without writing them.
- Write goes through `os.CreateTemp` and `os.Rename` directly, because the directory sync, the recognizable temporary name
  and the checksum are needed around them in any case.
