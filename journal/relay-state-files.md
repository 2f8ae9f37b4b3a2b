# A relay updates its state files in place

## Problem

A relay made 10 syncs per round: one append to the schedule's log, two each for the signed chain, the held chain, the report and the consent,
and one for the report's removal. Each of the four replacements also allocated an inode and blocks, renamed, and freed the old ones.
With 6,500 relays on one disk, the turnaround of v0.3.0 was 6.9 to 9.2 s.

## Options

`experiments/relay-write-options` times one write by each of 6,500 relays. This is one run on 32 cores, with ext4 without a journal, in seconds.
A file system with a journal would also commit it for each append, and was not available.

| Write | 4 KiB | 56 KiB |
|---|---|---|
| Temporary file, `fsync`, rename, `fsync` of the directory (before) | 0.90 | 1.70 |
| Append, `fdatasync` | 0.28 | 0.49 |
| In place, `fdatasync` (chosen) | 0.34 | 0.42 |
| In place, `O_DIRECT` and `O_DSYNC` (needs aligned buffers, and not every file system has it) | 0.28 | 0.35 |
| In place, `O_DIRECT`, no flush (not durable: the device's limit) | 0.15 | 0.17 |

The plan was one log for all kinds of record. It costs the same per write, and no two of a round's writes are due at once, so it would save no sync.
It would have cost these properties:

| Property | With one log |
|---|---|
| A corrupt consent is noticed | A damaged last record looks like an interrupted append, and the relay would consent twice. |
| Damage costs one kind of record | It would end the log, and so cost the consents whenever a descriptor is damaged. |
| A closed round's report is erased | It would stay until a compaction. |
| A full disk allows a consent | Reports would use up the preallocated space, and a compaction needs more. |

## Design

`Store.Update` keeps two slots per file. It writes the unused slot, syncs once, and then blanks the other without a sync.

- **Interruption or damage.** Every sector of 512 bytes has its own checksum, and the record one over all sectors. Valid sectors with an invalid record
  are an interrupted write, and the other slot applies. One invalid sector makes the whole file corrupt, as before. A disk that tears a sector
  therefore gives the safe outcome of a corrupt file, never an earlier version.
- **The checksums start from the slot's size.** Otherwise the first half of a truncated file would be a valid smaller file.
- **Erasure.** A deleted report is overwritten, where it used to be unlinked. If power fails before the blank slot is written back, the next start writes the file again.
- **Space.** The caller names a capacity. No sector is all zeros, so a sparse copy has every block. A run replaces each file once, and again if it is too small. On a full disk it reuses the blocks that it finds.
- **Reports share one file**, so that no round creates or removes one. Damage now costs all stored reports, of which there is usually one.

The schedule's log, its sequence numbers, the consents' padding and their non-atomic fallback are gone. A round has 6 syncs, none of a directory.
The signed chain needs no sync, because only a run in the same boot uses it. An unsynced version would need a third slot, and no message waits for this one.

That design [did not survive a torn sector](bugs/torn-sector-corrupts-state-file.md). Each version now goes to both slots, with two syncs. The results below are from before that.

## Results

`full-size.toml` on 32 cores, in seconds per round: the median of 6 rounds, or of 4 for v0.3.0 in memory. The rows on the disk are from two series, and the later
rows include all other changes since v0.3.0.

| Build and state | Enroll | Report | Finalize | Turnaround | Range |
|---|---|---|---|---|---|
| v0.3.0, disk | 3.30 | 1.76 | 2.17 | 7.47 | 6.36 to 9.70 |
| First version, disk, first rounds | 2.12 | 3.35 | 3.54 | 9.13 | 8.50 to 10.04 |
| The same, second rounds | 2.15 | 1.44 | 1.15 | 4.72 | 4.53 to 5.37 |
| Now, disk | 1.58 | 1.14 | 0.71 | 3.53 | 3.04 to 3.77 |
| v0.3.0, memory | 0.89 | 0.48 | 0.33 | 1.71 | 1.68 to 1.71 |
| Now, memory | 1.18 | 0.67 | 0.28 | 2.10 | 2.03 to 2.56 |

**The goals of 0.35 and 0.55 times v0.3.0 are missed:** the ratios are 0.47 on the disk and 1.23 in memory. The disk's own part fell from 5.8 to 1.4 s. At the direct rate,
the report and the consent, for which messages wait, take 0.6 s, and with the two chains 1.2 s. What remains is the time in memory.

The first version had two defects, and its first rounds lost 78 to 96 reports of relays that the workload kills 3 s after the round's end.

- It reserved too little, because I had overlooked the 9 KB of a report's padded batch set. Every relay replaced its file in the first report phase. A test now compares the sizes.
- `Update` had no state, and read and copied both slots each time. That was 12% of a relay's CPU time, and about six slots of garbage per write. It now remembers each file's state, and checks it with `stat`.

**In memory** the cause of the increase is not isolated. A relay's CPU time per round fell from 14.4 to 13.3 ms, while the tally's rose from 1.0 to 1.2 and a keeper's from 0.25 to 0.30.
A system-wide profile of 600 relays on 3 cores, before the second correction of the reservation, has these milliseconds per relay:

| Phase | Relays | Of which | Collectors | Sources |
|---|---|---|---|---|
| Enroll | 3.6 | Layer 1.1, collections 0.8, frames 0.3, steps 0.3 | 2.0 | 0.3 |
| Report | 2.2 | Steps with the seal 0.7, the file 0.3, frames 0.3, sending 0.2 | 0.6 | 0.2 |
| Finalize | 0.8 | Frames 0.2, steps 0.1 | 0.6 | 0.2 |

A turnaround of 0.94 s allows 4.6 ms per relay on 32 cores. The collectors, the sources and the layer alone take 5.0. Creating the layer before the enroll window would only move its time out of the measured phase.

## An idle relay

Five timers and the source's heartbeat each woke the process, and a wake-up with cold caches costs more than its work. Variants ran side by side on a busy machine, 3 relays each for 30 s, with a continuous source.

| Change, cumulative | % of a core | Context switches per second |
|---|---|---|
| Before | 0.19 | 19 |
| Every timer ends at a whole second, with the heartbeat | 0.126 | 10 |
| Run files and the file `sources` are checked less often | 0.109 | 10 |
| The sockets' paths every 5 s too (rejected) | 0.112 | 10 |
| Roofline: a Go process that only echoes a line per second, without and with a timer | 0.015, 0.018 | |

`kalcount reset-sources` stays immediate, because its connection to the status socket causes the check. A timer now checks the sockets' paths, which saves an `accept` call each; that was not measured by itself.
Aligning the slow polls to multiples of 5 s was a mistake: those are the starts of the benchmark's phases, and all relays polled then.

**The goal of a third of v0.3.0 is missed.** The benchmark gives 0.10% against 0.12%, one run each, and 9.8 against 13.1 ms per round. The rest is flat: about a third in the scheduler and the monitor thread,
a third for the heartbeat (its JSON, the empty frame that costs as much as a full one, the reply), and a fifth in `Step`. Fewer heartbeats would change the event protocol.

## Two findings

- A relay that had lost only `consents` gave a second consent in a round whose report it had restored. A missing file beside a report or a checkpoint now counts as corrupt, and the migration creates it for releases without consents.
- `tests/erasure` once found a seed after a restart. It captured the memory as soon as the socket listened, which precedes the resumed round's new layer. It now waits for the relay's welcome.
