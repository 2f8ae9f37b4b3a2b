# Earlier findings that break no promise

A model compared each with the brief and the manual. None has a test that is expected to fail, since none shows a broken promise.

| Finding | Why it stays |
|---|---|
| A stolen maintainers' key, or an operator with several names | The limits of change bound the first, and no signature can detect the second. The threat model states both. [The missing network name](roster-signature-names-no-network.md) is fixed. |
| A wiped tally with 64 or 160 file descriptors excluded healthy relays on overloaded cores | Not reproduced: `tally_open_file_limit_64` and `_160` passed once each on four cores, with every healthy relay included. A relay that misses the deadline is excluded and reported. |
| A keeper that loses its only disk, or node 0's in a round described before its growth, loses its started rounds | The brief asks for a correct total or none. The key has no other copy, and one in a backup would outlive its erasure. |
| Above 150,000 relays per tally node, suspended relays can miss a revision in the last poll interval | They are excluded and reported, and protocol.md states it. The manual's figures are for about 21,000 per node. Not run again, nor were the short outages within bursts that excluded 3 of 2,700 relays in v0.1.0. |
| Recovery from an outage of the only tally node took 88 s at 100,000 relays | Nobody was excluded, and the manual gives turnaround only without faults. |
| Many addresses can fill the handshake slots, and one client can use up the site's budget | Stalled handshakes are evicted, so they delay relays and lock out none. The site's cap exists to protect rounds. Nothing promises service under a flood, and a limit per address would hit the relays and readers that share one. |
| A collector's node exits on a full disk or a failed sync, and drops the records after a corrupt one | failures.md says so. Each record builds on the previous ones, so skipping one could give a wrong sum. The node reports it and recovers as from an old disk. |
| A tally of one node that hangs, and is restored elsewhere without being stopped, keeps its relays until their requests time out | `restore` says to stop any other copy, and a second tally is allowed to cost the relays that report to it. Found and judged by reading. [Fixed since](keeper-signs-in-two-ways.md). |
| Of three or more keepers, one that lies can sign its vote or release in two valid ways, and sign a receipt for both results, so that honest collectors serve different bytes | The totals and the included set are equal, and such a keeper can already shift a total. The threat model states it. Ed25519 signatures are not unique, and requiring every receipt would let one keeper's failure after its release withhold a result. Found and judged by reading. |
| A relay that [gets no answer from the tally](report-needs-collectors-time.md) between a round's end and its deadline is excluded | It is cut off, since an upload needs a handshake and a grant. A relay that misses the deadline is excluded and reported. |
