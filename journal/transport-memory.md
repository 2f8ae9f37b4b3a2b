# Memory and CPU of the tally's connections

> **Partly replaced.** At the descriptor limit, connections are now [suspended](suspended-connections.md), and [admission](admission.md) divides the budget between relays.

**Problem.** The tally holds one idle TLS connection per relay, and then every relay sends 82 KB at once. It has
256 MiB at 6,500 relays, 2 GiB at 100,000, and 1 ms of CPU per relay and round. Reading `crypto/tls` showed that a
connection keeps its input buffer for life, sized for the largest record, and doubles it when a read spans two records.

**Method.** `BenchmarkReportBurst`: 6,500 connections from a child process, a handler that only confirms, loopback,
32-vCPU AMD EPYC VM under other load, Go 1.26.8, two or three runs per row. CPU includes the kernel and the collector.
The first two rows, and the variants further down, were one-line changes in a scratch copy.

| step | heap + stack per idle connection | CPU per report | peak resident |
|---|---|---|---|
| 16 KiB records, reads straight through `crypto/tls`, no budget | 48.7 + 4.7 KB | 384 to 439 us | 820 to 878 MiB |
| reads stop at record boundaries, idle goroutine waits outside `crypto/tls`, 32 MiB budget | 26.2 + 2.3 KB | 454 to 458 us | 511 to 512 MiB |
| 1,500-byte records, batched into 32 KiB system calls | 9.8 + 2.3 KB | 543 to 588 us | 328 to 366 MiB |
| report vectors decoded into pooled buffers | 9.8 + 2.3 to 2.6 KB | 217 to 255 us | 192 to 206 MiB |

A 1,500-byte record fits in the 2 KiB buffer that the handshake has already allocated. It costs 22 bytes per record,
1.2 KB per report. `TestIdleConnectionRetainsNoLargeBuffer` fails if a Go release changes that buffer's growth. What
remains per connection is the TLS input and handshake buffers (3.5 KB), two AES-GCM states (1.8 KB), the parsed
certificate (1.6 KB) and the `tls.Conn` (0.9 KB). Only replacing the standard record layer would remove them.

**A wrong guess: the budget sets the peak.** With 1,500-byte records, a budget of 8 MiB gave 279 to 298 MiB, 32 MiB gave
328 to 366, and 2,000 MiB gave 341 to 456. Lowering the limit on handshakes from 1,024 to 128 changed nothing. The
allocation profile showed the cause: 80% of all allocated bytes were the decoder's copies of report vectors, and
what is allocated during a collection counts as live when the next goal is set. Tuning the collector traded one target
for the other: `GOGC=50` gave 205 to 225 MiB at 941 to 1,096 us, and `GOMEMLIMIT=200MiB` gave 197 to 199 MiB at 652 to
655 us, with a burst five times as long. Pooling the vector removes the garbage. A handler must opt in, because one that
handles a report later, as a fault injector does, would read another report's bytes.

**Growth.** At 18,000 connections the peak was 425 to 468 MiB at 207 to 258 us per report, about 22 KiB per further
connection. That extrapolates to 2.2 GiB at 100,000, of which 1.2 GB is live, so a tally of that size needs a lower
`GOGC` or a memory limit. It was not measured: the machine allows 20,000 descriptors per process. A handshake costs the
server 1.0 to 1.3 ms, so connections must outlive rounds.

**Slow peers.** A report that waits for the budget stays in the kernel, whose default receive buffer took 123 KB here, so
a waiting relay normally needs no further round trip. A relay that holds budget while others wait must keep a
[minimum rate](admission.md). A fixed deadline per frame was rejected on paper: when the tally's link is the
bottleneck, all frames are slow together, and closing them would only repeat their bytes.

**A failure: evicting handshakes by age.** The first version closed the oldest pending handshake after 2 s whenever all
1,024 slots were taken. With 18,000 clients on a loaded machine it closed honest ones in every run. The server now evicts
only after a second in which no handshake ended, and the same benchmark passes.

**At the descriptor limit** the server keeps a reserve for storage, handshakes and collectors. A new relay connection then
replaces the oldest one that has lasted 5 s. Refusing it instead would lock the same relays out of every round.
