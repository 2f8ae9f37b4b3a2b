# A relay updates its state files in place

## Problem

A relay made 10 syncs per round: one append to the schedule's log, two each for the signed chain, the held chain, the report and the consent,
and one for the report's removal. Each of the four replacements also allocated an inode and blocks, renamed, and freed the old ones.
With 6,500 relays on one disk, the turnaround of v0.3.0 was 6.9 to 9.2 s.

## Options

`experiments/relay-write-options` times one write by each of many relays. These are two runs with 1,300 relays on 3 cores of a busy machine,
with ext4 without a journal, in microseconds per write.

| Write | 4 KiB | 56 KiB |
|---|---|---|
| Temporary file, `fsync`, rename, `fsync` of the directory (before) | 230, 260 | 315, 255 |
| Append, `fdatasync` | 70, 70 | 100, 85 |
| In place, `fdatasync` (chosen) | 55, 75 | 75, 75 |
| In place, `O_DIRECT` and `O_DSYNC` | 85, 70 | 70, 70 |
| In place, `O_DIRECT`, no flush (not durable: the device's limit) | 45, 55 | 40, 45 |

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
