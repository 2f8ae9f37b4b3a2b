# CPU time, memory and finalizing on the collectors

All figures are per relay and round at full size, from profiles of single runs on a shared 32-core virtual machine.

## Tally

At first about a third of its CPU time was garbage collection, and its peak was 460 to 590 MiB. Each collection scans 6,500
goroutine stacks, and with 32 threads most of that was contention on the collector's work list.

| Change | Gain by itself |
|---|---|
| Read a keeper's part from the log into a reused buffer, without decoding the other keepers' | Forwarding fell from 0.15 ms to 0.04 ms, and its garbage from about 90 KB to 15 (derived) |
| Encode messages into pooled buffers | Encoding fell from 0.13 ms to 0.05 ms |
| Batches of 256 parts, eight in flight, instead of 512 and three | Idle cores while the keepers work fell from about 8 to about 6 |
| `GOGC` 40, 12 threads and a 16 MiB budget for reports in memory | Peak from 371 to 259 MiB. Costs about 0.15 ms of CPU and 0.05 s of the report phase. |
| Grow a connection goroutine's stack once, at its start | Stack copying from 9% to 5% of the CPU time. No gain in the transport's own benchmark, whose handler is shallow. |
| XOR the sketch with `subtle.XORBytes`, and fold its checksum by columns | Add and residue from 13.1 to 9.5 us |

The thread limit was then raised to 16, for the handshakes after a restart, and `GOGC` lowered to 35.

The profile is now flat: writes to sockets 19% (on loopback this includes delivery to the receiver), the two signatures and their
hashes 17%, reads 15%, garbage collection 15%, the scheduler 8%, forwarding 5%, stack growth 5%.

| Not done | Why |
|---|---|
| Drop the report's signature, since TLS authenticates the relay | Saves about 0.11 ms, but then only TLS would protect a report. |
| Drop the status that announces an outcome | Saves one of four exchanges, but a relay could not tell a closed round from an overdue one. |
| A memory limit instead of a low `GOGC` | With many keepers or counters the live heap could reach it, and the tally would then spend half its time collecting. |
| An own poller instead of a goroutine per connection | Saves the stack scans, at the price of a second network layer per platform. |

## Keeper

Of 0.34 ms in one profile, decapsulation took 0.12, the signature 0.06, and expanding and adding the mask 0.03. Pooling the
accumulator's scratch vectors and limiting keeper and worker to eight threads changed the total by less than the variation between
runs (0.41 to 0.44 ms before, 0.41 after). A vectorized ML-KEM and batch signature verification could halve the rest, but would
replace the standard library's cryptography; neither was tried.

## Finalize

It is a chain: proposal, keeper 0's vote (30 to 55 ms), the other votes (25 to 45 ms), releases, result, receipts (60 to 80 ms
together), and the client's download and verification (10 to 15 ms). Each link has durable writes.

Not saving single votes and receipts, which their signers repeat, took about ten writes of up to 300 KB off the tally and the keepers'
critical paths; the better round of a run fell from 0.18 s to 0.13 s. The result's files are now written outside the ledger's
mutex, which also lets an empty tally fetch rounds in parallel. The first round of a run is 50 to 70 ms slower than the last in
most runs; its deadline coincides with 6,500 relays handling a tick of traffic.

Sending the keepers the releases instead of the result would let them assemble it while the tally does, for an estimated 25 ms.
It needs a second way into the ledger for the most important object, and was not built.
