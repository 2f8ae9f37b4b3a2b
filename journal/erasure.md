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
without overwriting it.

## A wrong guess in the test

One of the first runs found a word of the mask sum in memory before the first tick. Its offset fits a sketch word of the live
vector. A masked word equals its mask wherever noise and counts are zero, which for 64 sparse noise bits is rare but expected.
Outside the counters with wide noise, the search for mask sums now needs two adjacent words.

## A race in the test

At 4d5e467, `TestRelay` sometimes found a seed or a sum of masks in a relay with `checkpoint_interval`, mostly after its restart. One suspect was
the shared collection and the kept stack in `internal/confine`. The other was the test: it took a checkpoint's secrets from the disk after the
memory capture, and a restarted relay now checkpoints at its first status. The second is the cause.

| Relay | Old test fails | New test fails |
|---|---|---|
| As it is | 0 of 8, but 5 of the new test's 24 runs had a capture that would have failed it | 0 of 84 |
| `internal/confine` from before both changes | 2 of 12 | not run |
| No checkpoint at the first status | 0 of 12 | not run |
| `CreateLayer` takes 50 ms longer, and erases before it returns | 6 of 6, with either `internal/confine` | 0 of 6 |
| No collection | 6 of 6 | 6 of 6 |
| The collection follows the return by 50 ms; by 500 ms | 6 of 6 each | 6 of 6 each |

In the first and fourth rows, 14 captures held a secret. Each belonged to the layer of a checkpoint that reached the disk after the capture had begun,
and none was in the next capture. A periodic checkpoint can overlap a capture in the same way.

Memory is now searched for the secrets of every checkpoint that the test had seen before the capture. A checkpoint that appears meanwhile gets a second
capture, and the first is still searched for everything else. Without the second, that checkpoint's layer would not be searched for at all.

## A busy and an idle relay on a slow machine

In one [emulated run](systemd-and-arm64.md#arm64), `TestRelay` found that a busy and an idle relay differ, and the differing line was lost. The test compares
the log, metrics and status, the sizes of the state files, the set of message types, and the sizes of enrollments and reports. It omits lines
about other rounds, and fails only if no sample in 20 s is equal. By reading, these can differ:

| Output | Cause | Persists | Depends on events |
|---|---|---|---|
| Size of `schedule-log` or `schedule` | A record holds the descriptors of the rounds that have not ended when the relay handles a status. One status can also bring two descriptors. | Until the log is replaced | Only through latency |
| Size of `checkpoint`; a report file; a round's state; a problem; a status timeout | One relay has sealed, saved, dropped or received a round, or answered, and the other has not yet | No | The same |
| "the tally is unreachable" | A poll timed out, or its connection broke | Yes | The same |
| An exclusion | The first status or a descriptor came late, or the tally rejected a late report | Yes | The same |
| An exclusion, "a source has lost its ticks" | The client's buffer overflowed. The test's source has no buffer, so it cannot cause this. | Yes | **Yes** |

No log statement or metric is reached from an event line; rejections and warnings go to the source alone. At the expiry both relays drop the round by the clock.

The test then ran at 723b663 on amd64, on one core with `GODEBUG=cpu.all=off`. The control is a network in which no relay gets an event. It compares three
pairs of relays in the same way, from 45 s after the round's start, which is later than `TestRelay` does.

| Slowdown | `TestRelay`: runs with a difference | Control: pairs that differ |
|---|---|---|
| Competing processes, or SIGSTOP of all processes at once for up to 2 s | 0 of 5, two of them at 221e38c; 3 ran into the expiry | 0 of 9 |
| SIGSTOP of each node by itself, for up to 1 s, with up to 0.5 s in between | 5 of 10 | 15 of 30 |

Each of the 20 differences was the size of `schedule-log`. The busy relay's was larger twice, and smaller three times. In one the checkpoints also
differed, by one unsealed round. A descriptor is signed `enroll_window / 2` before a round ends: 1.5 s in the test, and 30 minutes with rounds of a day.
A relay that handles it after that end writes two descriptors, not three, of 3,407 bytes each. Decoding the control's logs showed exactly that.

Uniform slowness was the wrong guess: it delays all relays alike. Independent delays fit the guest, whose four virtual CPUs shared a loaded host, and
whose run on one core showed no difference. That the lost line was this one is likely, and cannot be proved.

The product and the comparison are unchanged. The failure message now starts with the differing lines.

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
- `confine.Run` erases 20 KiB of stack. A measurement with more than 255 fields, or a line nested about 80 levels deep, uses more.
- Signals are blocked only on Linux, and registers zeroed only on amd64 and arm64. The arm64 code has run only in emulation.
- A checkpoint reads the live vector outside `confine.Run`, so a signal could save one masked word. That was never observed.
- The `client` package erases its buffers but not its caller's registers and stacks: 2 of 10,000 addresses remained in the source.
- A bare 4-byte IPv4 address matches memory by chance, so the search uses the text and the IPv4-mapped form, which the relay hashes.
- The JSON status is one line, which normally names another round first, so the comparison with an idle relay omits it. The text status has the same fields.
- Kernel memory, such as socket buffers and the freed pages of ended workers, is not searched.
