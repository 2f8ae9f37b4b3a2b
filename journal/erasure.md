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

## Limits

- The tally's running sum over the first report equals that report, until the second arrives; the test uses this as its control.
  Two versions of the sum also differ by the reports in between. Either is still masked by every keeper.
- `confine.Run` erases 20 KiB of stack. A measurement with more than 255 fields, or a line nested about 80 levels deep, uses more.
- Signals are blocked only on Linux, and registers zeroed only on amd64 and arm64. The arm64 code has not been run.
- A checkpoint reads the live vector outside `confine.Run`, so a signal could save one masked word. That was never observed.
- The `client` package erases its buffers but not its caller's registers and stacks: 2 of 10,000 addresses remained in the source.
- A bare 4-byte IPv4 address matches memory by chance, so the search uses the text and the IPv4-mapped form, which the relay hashes.
- Kernel memory, such as socket buffers and the freed pages of ended workers, is not searched.
