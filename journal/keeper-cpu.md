# A keeper's CPU time

**Problem.** At full size a keeper, with its workers, took 0.49 ms per relay and round, against a target of 0.35 ms.

All figures are from a shared 32-vCPU AMD EPYC VM without hardware counters, Go 1.26.8. The host's load changes a run by more than
any single change below: the code that had taken 0.49 ms took 0.36 to 0.40 ms in this series. Microbenchmarks are minima of
alternating runs. Profiles of the worker are scaled so that ML-KEM and X25519, which no change touches, have their idle cost of 93 us.

## Profile

`perf` on the six keepers and their workers in one full-size run, after the first two changes below. The run reported 324 us, and
the samples sum to 290. Sampling inflates the cost of context switches. The limit is the cost on an idle core.

| Cost per relay, us | Measured | Limit | Remark |
|---|---|---|---|
| ML-KEM-768 decapsulation | 66 | 56 | Scalar Go. The expanded key is already reused. |
| X25519 | 47 | 37 | One scalar multiplication |
| HPKE around them | 16 | 5 | 87 allocations and 7 KB of garbage, with their page faults |
| Ed25519 | 36 | 21 | Includes the hash of the signed message |
| Mask: expansion, addition, residue | 22 | 12 | The limit is AES-CTR alone. |
| Header and encapsulation hashes, with CBOR | 6 | 1 | |
| Part log | 7 | | Encoding and one fsync per request |
| Pipe, both ends, with CBOR | 7 | | |
| Transport: TLS, sockets, CBOR | 18 | | Parts and polls |
| Ledger and the rest of the keeper | 9 | | Result, vote, descriptor |
| Garbage collection | 10 | | Before the third change |
| Scheduler, monitor thread and stack growth | 35 | | 31 in the parent, mostly wake-ups for polls |
| Other | 12 | | Worker start and exit, page faults |
| Subtraction of dropouts | below 1 | 0.4 | 3% of one expansion |

The roofline is about 0.15 ms on an idle core, and 0.37 to 0.41 ms when all 32 vCPUs run the same primitive on a loaded host. The
earlier 0.54 ms was partly an error of the benchmark: its cores shared a heap of a few MiB and waited for collections. With a
ballast, the same roofline fell from 0.47 and 0.54 ms to those figures.

## Kept

| Change | Gain by itself |
|---|---|
| Batch verification of the parts' signatures | 43 to 21 us per signature from 16 per batch on; 39 at 2, 32 at 4, 26 at 8. At full size, 98% of the parts arrive in requests of 32 or more. |
| Expand a mask directly into a partial sum; the tag is the change in that sum's residue | 22.1 to 17.3 us, and one locked addition per range instead of per part |
| Residue with a running coefficient and eight rows per pass | Add and residue from 7.2 to 5.7 us. With the previous row, the worker went from 149 to 140 us. |
| `GOGC` 400 instead of 150 in the parent | Collection and page faults from 11 to 3 us (that run also had four threads). Peak memory doubles, to about 110 of the allowed 256 MiB. [Since replaced](scale.md) by 100 and a ballast. |

In three alternating runs at full size, a keeper took 0.393, 0.364 and 0.402 ms before, and 0.303, 0.343 and 0.326 ms after. The
later code also has the changes to finalizing and forwarding of the same time. That meets the target on this host, but the same
ratio would turn 0.49 ms into 0.41: on a busier host, the primitives alone still exceed it.

## The cofactor

A batch can only check the cofactored equation, and `crypto/ed25519` checks the cofactorless one. A key's owner can make a signature
that passes only the first. A fallback to `crypto/ed25519` would thus make a keeper's verdict depend on the other parts of the
request, so the fallback is cofactored too (ZIP 215). That rule accepts whatever the standard library accepts, and is no easier to
forge. Where collectors differ, the stricter one refuses the enrollment and only the crafting relay is excluded, as with an invalid
encapsulation. No digest covers the signature and no result contains it. Evidence that third parties verify keeps the stricter rule.

`ed25519consensus` is two short files on `filippo.io/edwards25519`. `curve25519-voi` took 17 to 18 us instead of 20, but has no
release, its last commit is from 2023, and its initialization would cost every relay 0.24 ms and 96 KB.

## Failed or not taken

| Attempt | Result |
|---|---|
| Profile-guided optimization | None in the primitives: decapsulation 97.6 against 97.8 us, verification 42.6 against 43.2. Not tried at full size, and no `default.pgo`. |
| `GOAMD64=v3`, Go 1.27.3 | None: decapsulation 99.6 and 97.8 us |
| Transparent huge pages for the worker's heap | A third of the faults, but the same kernel time: 143 and 145 us against 140 and 144 |
| Pooled read buffer for the pipe | 141 to 143 us against 135 to 138 |
| With it, a pipe of 1 MiB; with both, 16 MiB of heap populated in advance | 136 to 140 us; 135 to 136 us |
| Worker with `GOGC` 100 or 800 instead of 400 | 164 us against 140; 140 to 144 us, with the pooled buffer |
| Worker with 4 threads, or 1 | 135 and 133 us against 140, but a keeper on 8 cores of its own would lose half of its throughput or more |
| `MarshalBinary` on digests and keys, against CBOR's reflection per byte | 1.6 us in all |
| ML-KEM in AVX2, from `github.com/emmansun/gmsm` | 11 us instead of 53, the largest gain left. It would hand the round key to 2,300 lines of assembly outside the standard library. |

## Polls

Between bursts a keeper is woken separately by each poll, answer and timer. With 100 relays, where that dominates, polling at common
multiples of the interval lowered a keeper's round from 354 to 217 ms, which is 22 us per relay at full size. At full size it gave 0.300,
0.298 and 0.335 ms in the series above, within the variation. One thread saved 41 ms more with 100 relays, but would serialize the parts.

## Protocol 2

The gain is that of [CIRCL's KEM](layer-cryptography.md): 0.40 to 0.28 ms, against a target of 0.25 and a roofline of 0.21 with all cores busy.

While a request to a keeper is running, the tally now waits for 128 parts or 40 ms, and a goroutine takes at least 32. I expected faster keepers to get requests of a few parts. The full-size runs do not
resolve a gain (0.43 ms in one run before, 0.40 to 0.47 after), and the lengths of the requests were not measured. It stays because it bounds the rate of a keeper's writes.

## Allocations and ranges

The runs had three rounds of 8 s at full size, on 32 virtual Zen 3 cores, three runs in turn with the previous commit. The host moves all roles together by up to 15%, so the last column divides by the relays' CPU time in the same run,
which the last two rows do not touch.

| Change, on top of the previous row | Gain by itself | Keeper, ms | Per 1,000 of the relays' time |
|---|---|---|---|
| None | | 0.260, 0.260, 0.301 | |
| The key schedule's HMAC on stack buffers | 21 to 4 us in the profile | 0.240, 0.243, 0.246 | |
| The same, in two later series | | 0.229 to 0.268 | 32.7 to 34.4 |
| 64 parts per goroutine instead of 32, and one partial sum per thread | About 5%; the two were not measured apart | 0.236 to 0.240; 0.223, 0.233, 0.292 | 30.3 to 31.1; 28.9 to 32.1 |
| 128 parts per goroutine (not kept) | None | 0.226, 0.236, 0.256 | 30.8 to 31.6 |

`crypto/hkdf` allocates two hash states and two pads per call, and a new worker faults in every page of that garbage. The 12 lines of HMAC that replace it are compared with `crypto/hpke` by the existing test.
What remains is the KEM, 76 us, the signature, 44, and the key stream, 15. An own batch verifier could keep each relay's decompressed key, for an estimated 8 us. That does not justify writing signature verification.

## Protocol 4

The target was 0.9 times v0.3.0, and a keeper took 1.13 times. `perf` on six keepers and their workers under `swarm` with 6,500 relays gave these shares.

| Work | Share |
|---|---|
| Decapsulation with the key schedule | 38% |
| The parts' signatures and hashes | 17% |
| CBOR, of which half is on the worker's pipe | 10% |
| Masks and residues | 6% |
| The audit's shares and their encryption, which v0.3.0 lacks | 6% |
| Scheduler and monitor thread | 6% |

The shares crossed the pipe as one CBOR item per word, and each digest by reflection on its bytes. With the shares as bytes and [digests that encode themselves](tally-cpu.md#steps-commits-and-digests), CBOR fell from 41 to 31 us with 2,000 relays, and its part on the pipe from 24 to 17.
The two were not measured apart. At full size on 32 idle cores, in turn, a keeper took 0.358, 0.290 and 0.282 ms before, and 0.280, 0.274 and 0.262 after.

**Outcome: 1.08 times v0.3.0, and the target is missed.** It equals 0.23 ms, of which the roofline takes 0.16 and the audit 0.02. Only [faster primitives](rejected-speedups.md) would reach it.

**Against Prio3**, 100 times less would leave 1.62 ms for the tally and six keepers. Their rooflines add up to 1.22, and they take 2.66.
