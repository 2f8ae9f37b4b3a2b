# A closing round comes before the history

**Problem.** On [separate machines](several-machines.md), a tally that was replaced with an empty disk published 21.3 s after its start, against the checker's limit of 20 s.
Its log showed 21 earlier outcomes being stored meanwhile. From enrollments to the result, the tally makes about 25 fsyncs in sequence, and each queued behind those of up to nine fetches.

**Method.** One machine ran five networks with the schedules of that plan and 20 relays each. The five tallies shared one ext4 file system, and so did the five of each keeper. Each lay on a throttled block device on
which a small write with fsync took 107 ms; on the machines it takes 80 to 100 ms. There was no network delay. The tallies were killed 9 s after a round's end, and started 36 s later with empty disks, with two or three rounds closing.
Only the tally's binary varied. The history grew from 20 to 60 rounds during a series. Each run gives the time from the start to the last of the 11 or 12 waiting results.

| Variant | Last result, s | Until the last tally lists its rounds, s (rounds of history) |
|---|---|---|
| 723b663 | 25.2, 27.7, 28.2, 28.9, 29.3, 34.6 | 25 (20), 29 (20), 26 (25), 30 (30), 31 (30), 44 (54) |
| Records written without the ledger's mutex, alone | 29.8, 31.7 | 28 (36), 31 (41) |
| One fetch of history at a time while a round closes, alone | 18.0, 18.5 | 39 (35), 38 (41) |
| Both (93c140d) | 17.1, 17.2, 17.2 | 23 (20), 28 (25), 49 (54) |
| The mutex released, and no history while a round closes | 15.0, 15.0 | 30 (25), 38 (30) |
| The mutex released, all fetches sent, and history stored one round at a time (abd739c) | 17.2, 17.8, 17.9, 18.1 | 55 (48), 53 (48), over 60 (60, twice) |
| The same, with a fetch slot per peer kept free (chosen) | 17.8, 18.0, 19.4 | 27 (20), 29 (25), 32 (30) |

**Wrong guess.** By reading, the mutex was the first suspect: the ledger held it while it wrote the record of each aborted round. Releasing it gains nothing by itself here, and about 1 s with the limit.
It stays, because every request handler takes that mutex.

**Why not the fastest.** Pausing the history gains 2 to 3 s more, but a round with too few relays is closing for 20 hours, and the collector would answer 503 for as long.

Since changed: at most [two old results](bugs/history-delays-join.md) are in transfer.

**Why writes and not fetches.** A review showed that with one fetch at a time, one slow keeper holds up everything: at 2 s per fetch, 25 of 30 results took 16 s instead of 0.06 s, in virtual time.
The disk is what the closing round needs, so the answers queue instead. A second review showed that queued answers then held every fetch slot, which delayed a new descriptor by up to six stored results.

**Cost.** While rounds close, the history returns more slowly, and the other collectors serve it meanwhile. With daily rounds that is a few minutes a day.

A first series is void: with direct I/O to the throttled device, ext4 reported corrupt directories. The affected collectors exited, as they should. Its runs before that agreed with the table.

## Retries of refused parts

Simulation seed 10110357, which also fails at 723b663, exceeded the limit of 300 calls per second. The tally has eight request slots per keeper, each with its own retry delay, and a refused batch moved to the next idle one.
After a failure it now uses only the slot that failed. A review found that an idle slot then kept its old failure, which made a later retry take 580 to 890 ms instead of 50, so a success clears them all.
