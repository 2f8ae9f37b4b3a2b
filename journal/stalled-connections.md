# A connection that stalls inside a TLS record

**Problem.** In one of four runs of a mixed workload, at 590eef3, the tally corrupted its writes for 2.2 s. One relay logged two failed polls, then nothing for 50 s, and missed two reports and a descriptor. The totals were exact.

**Cause.** A record's length is not authenticated until its last byte arrives. If a flipped bit makes it longer, the reader waits for bytes that never come, while TCP keepalives succeed.
Only a call's timeout ended that, and a held poll's is two rounds. A ClientHello has a second length with the same effect.

**Reproduction, at 6ae4b6f.** `TestFlippedBitStallsNoConnection` flips each of the first 72 bits of every record of a handshake and two calls: 158 of 1,392 stalled until a timeout.
An independent checker's `link_stalled_connections` lost relays in 4 of 4 runs, and its `corrupt-messages.toml` in 3 of 3.

## Options

| Option | Outcome |
|---|---|
| The poll after a failure gets a report's timeout (255ffb5, kept) | One case shrinks from two days to 10 minutes by default. The reproductions above include it. |
| Half a grace period or less for that poll | With a grace period of 5 s it is shorter than the recovery of 6,500 relays from a tally's restart. Not built. |
| A timeout inside every record (0948c7a) | It ends the stalls. But a record is longer than a segment, so nearly every wait for a retransmission is inside one, and it closes healthy connections. |
| **The frame's header bounds its later records, and only the first record and the handshake have a timeout** | A later record that is too long fails at once, and one that fits fails its authentication. An upload that has begun is never cut off. It needs nothing of the peer. |
| The frame's header in a record of its own, so that every length is known | No timeout after the handshake, but a third application protocol, no help with older peers, and the handshake still needs one. Not built. |

An independent model ran 90 relays over real TCP between network namespaces, with ten total outages of 2 to 6 s inside the bursts and a grace period of 10 s, for three seeds
([method and other conditions](several-machines.md)).

| | No timeout (6ae4b6f) | Every record (0948c7a) | First record (8bf10bb) |
|---|---|---|---|
| Handshakes per relay, held connections | 0.02 to 0.06 | 1.8 to 1.9 | 0.03 to 0.20 |
| The same, suspended | 0.09 to 0.43 | 2.2 to 2.7 | 0.27 to 1.28 |
| Healthy relays excluded, of 2,700 | 3 | 0 | 3 |
| Report time, 99th percentile, s | 11.0 to 13.6 | 8.9 to 9.9 | 10.9 to 11.9 |
| Excluded of 2,000 behind a saturated link, one seed (69739bf in the last column) | 6 | 9 | 4 |

I had expected the timeout in every record to exclude relays. It did not: after an outage, a new connection is faster than TCP's backoff. I still chose the other, because a handshake costs the tally as much as
a relay's whole round, a large network cannot afford two more per relay in a burst, and it leaves the behavior under loss closest to what was measured with 100,000 relays. That size was not measured again.

## Wrong first attempts

| Attempt | How it failed |
|---|---|
| "Some byte has arrived" was read from the first byte of the record header | After a shortened ClientHello that byte is random, and zero in one case of 256. The bit-flip test failed in about 1 of 100 runs. |
| A timer for each read of the socket | The server's own 3 s deadline restarted it, so with a grace period above 10 s a stall still took 60 s. Later responses restarted it too. A second reader found that, and `link_stalled_connections_doubled` then failed 2 of 2. |
| The timer's goroutine closes the socket | With 300 busy goroutines on one core it closed a connection whose record had arrived, in 3 of 3 runs. It also took 6 allocations per call. |

The reader now adds up its own waits with read deadlines, which has none of these faults. With `-all-bits`, none of the exchange's 80,608 bits stalls it, and 6,000 random corruptions of 1 to 4 header bits on suspending connections
stalled for at most 2.1 s, with a timeout of 2 s.

## Cost

`full-size.toml` ran three times in turn at each commit, on a host whose load varied. The later commit has the other changes of its release too. Every total was exact.

| | 6ae4b6f | c36c439 |
|---|---|---|
| Turnaround of both rounds, s | 1.83 to 2.97 | 1.77 to 2.00 |
| The same in an earlier series, of which only the first rounds were read | 1.90 to 2.51 | 1.73 to 2.63 |
| Tally CPU per relay, ms | 0.95 to 1.14 | 0.95 to 1.04 |
| Keeper CPU per relay, ms | 0.40 to 0.49 | 0.40 to 0.41 |
