# Erasure: searching the real processes

## Problem

A relay's memory must hold no event once its tick is acknowledged, and no seed, mask or noise at any time. A keeper must hold
no key after its vote. Reading the code cannot show that: the compiler, the runtime and the kernel all copy values.

## Method

`tests/erasure` starts networks of the built binary, and reads every resident writable page of the processes that it started.
It then sends each thread SIGURG, which makes the kernel save the registers in memory, and reads again. A TLS proxy with both
identity keys records each relay's plaintext traffic.

The test derives what to search for. The round key files and the enrollment give seeds and masks. The report minus the known
counts gives the counters of every earlier state of the live vector, which locate that state in the memory captured at the time.
The first state minus its masks is the noise; its zero residue confirms the derivation. One word of a random secret, at any
alignment, counts as a finding.

| Secret | Positive control |
|---|---|
| Counts, touched sketch bits, addresses as text | The relay during an open tick |
| Initial vector and later states | The relay at that time |
| Round key in five forms, seeds, masks | The keeper's worker during the round, and the key file |
| Noise, mask sums, binary addresses, their hashes | A `dd` process that was given them; the product holds them too briefly |
| A keeper's top-up seed and noise, and its sum without them | The release equals that sum less that noise |
| The sum of a ballot that only one node has stored | The published result |
| Files and traffic | The report is found in both |

## Finding: events outlived their tick

Seeds, masks, noise, round keys and earlier vectors were never found: the child processes confine them. Event data was found in
all four relay configurations, although every buffer was cleared. It was up to 61 bytes of an event line with a whole IPv6
address, the SipHash of an address (its key is public), and the value of a summed field. Some survived into later ticks.

| Option | Verdict |
|---|---|
| `runtime/secret` | Does all of the below, but needs `GOEXPERIMENT`, so a plain `go build` would lack it. Not built. |
| Count in a child process per tick | Certain, but a process start per second and source. Not built. |
| `GODEBUG=asyncpreemptoff=1` | Covers neither other signals, nor registers, nor stacks. Not built. |
| `confine.Run` around each socket read | Chosen. It costs 2.0 to 2.2 µs per read of up to 256 KiB (`BenchmarkRun`, shared machine). |

Each part is needed. The table gives the findings of one run of `TestRelay` with only that part removed; a finding is one kind
of secret in one of 22 memory captures. With all parts there are none.

| Part removed | Findings | Where the data stays |
|---|---|---|
| Blocking signals while counting | 7 | Signal frames of the runtime's preemption |
| Zeroing the registers | 23 | Vector registers of `memmove` and `IndexByte`, and later signal frames |
| Growing the stack before and zeroing it after | 23 | Spilled arguments and results |
| A 1 KiB frame, not 64 KiB, for escaped identifiers | 12 | The old stack, which growth frees without erasing |

The padding that keeps the collector from shrinking the stack follows from the runtime's rule, and was not measured by itself.

Two planted defects were caught too: replacing the live vector by a copy at each tick (21 findings), and unlinking a key file
without overwriting it. So were a ballot with its sum in the clear, and a worker that returns the top-up's seed.

## A wrong guess in the test

One of the first runs found a word of the mask sum in memory before the first tick. Its offset fits a sketch word of the live
vector. A masked word equals its mask wherever noise and counts are zero, which for 64 sparse noise bits is rare but expected.
Outside the counters with wide noise, the search for mask sums now needs two adjacent words.

## A race in the test

`TestRelay` sometimes found a seed in a relay that wrote periodic checkpoints, as v0.1.0 could. The suspect was the shared collection in `internal/confine`, but the code from before it failed too (2 of 12 runs).
The cause was the test: it took a checkpoint's secrets from the disk after the capture, which had overlapped that layer's creation. With a layer that takes 50 ms longer, the old test failed 6 of 6 runs and the corrected one none.
Without the erasing collection, both fail 6 of 6.

## A busy and an idle relay on a slow machine

In one [emulated run](systemd-and-arm64.md#arm64), `TestRelay` found that the outputs of a busy and an idle relay differ. The control was a network in which no relay gets an event.

| Slowdown | `TestRelay`: runs with a difference | Control: pairs that differ |
|---|---|---|
| Competing processes, or SIGSTOP of all processes at once | 0 of 5 | 0 of 9 |
| SIGSTOP of each node by itself, for up to 1 s | 5 of 10 | 15 of 30 |

Each difference was the size of `schedule-log`, in either direction: a relay that handles a descriptor after a round's end stores one fewer. Uniform slowness was the wrong guess, because it delays all relays alike.
That the emulated run had this cause is likely, but its differing line was lost.

### What does depend on events

**Overflow.** Two relays were stopped cleanly for 5 s, with `BufferBytes` of 2 MiB. The one with 15,000 events per second excluded itself, and the idle one reported.
The published exclusion thus shows that the volume exceeded the buffer. Reporting instead would make the total wrong.

**Latency.** Counting shares the relay's one thread with its other work. Six relays on four shared cores were scraped at random intervals for 60 s, twice:

| Events per second | `/metrics`, median | 90th percentile | From a descriptor to the next poll, maximum of 20 |
|---|---|---|---|
| 0, two relays | 0.45 to 0.48 ms | 0.82 to 0.87 ms | 11 ms |
| 1,000 and 10,000 | 0.46 to 0.48 ms | 0.83 to 0.87 ms | 9 ms |
| 100,000 | 0.46 to 0.48 ms | 0.86 to 0.90 ms | 8 ms |
| As many as the relay reads | 8.3 to 8.7 ms | 17 ms | 21 ms |

All six had schedule logs of one size. With `GOMAXPROCS` 4, the saturated relay's 90th percentile was still 11 ms. More samples
[resolve lower rates](load-side-channels.md).

## Limits

- The tally's running sum over the first report equals that report, until the second arrives; the test uses this as its control.
  Two versions of the sum also differ by the reports in between. Either is still masked by every keeper.
- `confine.Run` erases 20 KiB of stack, which [now holds every event](bugs/event-fragments-in-memory.md).
- Signals are blocked only on Linux and FreeBSD, and registers zeroed only on amd64 and arm64. The arm64 code has run only in emulation, and the FreeBSD code never.
- A checkpoint reads the live vector outside `confine.Run`, so a signal could save one masked word. That was never observed.
- The `client` package erases its buffers but not its caller's registers and stacks: 2 of 10,000 addresses remained in the source.
- A bare 4-byte IPv4 address matches memory by chance, so the search uses the text and the IPv4-mapped form, which the relay hashes.
- The JSON status is one line, which normally names another round first, so the comparison with an idle relay omits it. The text status has the same fields.
- Kernel memory, such as socket buffers and the freed pages of ended workers, is not searched.

## A failure on 2 cores

`TestSingleBallotAndTopUpAreUnreadable` timed out once, in a run of all tests on 2 cores of a machine with a load average above 100. For about 40 s, calls between its running nodes timed out, so the vote came too late for the test's 60 s.
Two unrelated test networks on other cores stalled in the same minute, so the probable cause is the machine. That is not proven, and the test is unchanged.
