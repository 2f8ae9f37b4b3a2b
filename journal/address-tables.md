# Address tables

## Problem

Distinct clients by country share one epsilon only if all relays give an address the same country. So the table belongs to the approved measurement. Debian's tor-geoipdb 0.4.9.11 has 662,000 ranges in 25 MB. A measurement file was limited to 4 MiB, and every descriptor, result, summary and checkpoint repeats the measurement.

## Representation

The canonical form is the list of addresses at which the bin changes. Nesting, order and spelling then do not affect the digest, and a lookup needs no longest-prefix logic. Files may list ranges as well as prefixes, because GeoIP ranges are not aligned.

| Form of that table, with 690,000 boundaries | MB |
|---|---|
| TOML, once for all statistics through `[table.NAME]` | 17.3 |
| Arrays for lookups | 7.7 |
| **Each boundary without the bytes that it shares with the previous one, and without trailing zeros** | 2.38 |
| That with DEFLATE | 1.19 |

DEFLATE's output can change with Go's version, so it cannot be hashed, and a download could not continue at another node. It would save 1.2 MB per relay and update, so it is left out.

A table of over 8 KiB is replaced by its digest in the measurement's encoding. Verification never needed it: a result proves sums, and not how a relay classified. A second approved file would have needed its own approvals, versions, replication and backups.

## Distribution

16,000 relays need 38 GB. Each starts at a random time within half a round, which for daily rounds is 7 Mbit/s over all nodes of the tally. Chunks of 64 KiB pass through the queue that paces descriptors. This is calculated: the largest run had six relays, on loopback.

A round can be open after its measurement has been retired, so the tally stores each table as well.

If the table is late, dropping events would be wrong, and giving up at once would cost a new batch relay its first day. Streams wait and batches are refused for up to 30 s, and then the relay gives up the round. Without that last step, a relay whose batches were all refused would report zero.

## Lookup

`BenchmarkMatchLargeList` has 500,000 prefixes, so a million boundaries, and draws addresses uniformly. Cells are nanoseconds per whole event, in runs that alternated with the binary search. The machine had 32 cores, one shared L3 cache and a load average of 50 to 90, at which unchanged code varied by a factor of two.

| Search | Runs | IPv4: median; worst | IPv6: median; worst |
|---|---|---|---|
| [Binary](experiments/address-binary-search.patch) | 9 | 471; 694 | 752; 942 |
| Static 16-ary tree, then the low half, then the bin | 3 | 514; 516 | 799; 874 |
| **That tree to a block, then all its starts and bins without a branch** | 6 | 476; 505 | 710; 789 |

I expected the tree to win clearly, because it touches fewer cache lines. It gained nothing: a profile showed three dependent misses at its end, of about 200 ns each, whereas speculation lets a binary search overlap its own. Reading a whole block makes those three overlap. It beat the binary search for IPv6 in all six pairs, by 2 to 28%, and made no clear difference for IPv4. One miss of the cache and the TLB remains, which was about 300 ns here.

A later series had ten alternating runs for IPv6, at a load average of about 70. Each row adds to the one before it.

| Change | Median | Best; worst |
|---|---|---|
| None | 795 | 571; 944 |
| **The high halves in their own array**, so that a block has two cache lines instead of four | 707 | 568; 766 |
| **A table for hexadecimal digits**, instead of a branch | 657 | 497; 732 |
| [Huge pages](experiments/address-huge-pages.patch), of which the kernel granted 4 of 10 MB | 644 | 453; 717 |

Huge pages gained too little for code that is specific to Linux. The miss in the block is still 290 ns, and one in the tree 100 ns. No encoding fits a million boundaries in a core's own 1 MB of cache, and single events leave nothing to overlap a miss with.

## Parsing

The real file takes 1 s and 200 MB to parse, a third of it for sorting. Sizing the lists of entries beforehand took the allocations from 355 to 213 MB. A collector parsed it twice at its start and again at each change of any file, and `approve` took 5.4 s. `approval` now keeps the latest large measurements by the hash of their text.

## Memory on real processes

With the table of tor-geoipdb, in a test network of six relays, a relay had 31 MiB resident, or 42 MiB during a change of the table, and restarted in 0.04 s. Reading the file took a collector about 1 s and 200 MiB. These figures precede the last changes of protocol 4.
