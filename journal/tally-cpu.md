# The tally's CPU time per relay and round

**Problem.** The tally used 1.38 ms per relay and round at full size. The target is 1 ms, within 256 MiB.

**Method.** `full-size.toml` on a shared 32-core virtual machine, with `perf record -e cpu-clock -F 999 -g` on the tally for the whole run.
Each sample of the measured interval goes to one category. Other work on the machine moves every category, the cryptography included, by about 10%,
so a change is judged by its own category. Other roles changed between the runs too. Every run is listed, and every total was exact.

## What the figure contains

The interval runs from the start of round 1 to the close of round 2, 45 s. The samples show two bursts each of enrollments, descriptors and reports, and two
closings, as intended. Two errors remain, and the method was not changed for them. Relays learn the last outcome one sync interval after the close, so one of the two
announcements is **missing: 37 and 46 us** in two profiles. The 5 s of idle time beyond two rounds add about 5 us. A round in a long run therefore costs about 0.04 ms more than the figure.

## Runs

| Run | Change, on top of the previous row | Figure, ms | Peak, MiB | Report phase, s |
|---|---|---|---|---|
| 1 | None, 17c7b31 | 1.24 | 241 | 0.32, 0.29 |
| 2 | Parts from memory, with one pooled buffer per log batch. Go's profiler instead of `perf`. | 0.98 | **279** | 0.29, 0.30 |
| 3 | One buffer per record, message buffers by size, parts without reflection | 1.10 | 229 | 0.41, 0.33 |
| 4 | Pooled goroutines | 1.11 | 221 | 0.33, 0.33 |
| 5 | Idle connections in one epoll instance | 0.91 | 214 | 0.48, 0.41 |
| 6 | The same binary, with Go's profiler | 0.85 | 215 | 0.83, 0.39 |
| 7 | The same change on a later commit | 1.07 | 211 | 0.40, 0.35 |
| 8 | Budget taken on the worker, `epoll_ctl` outside the mutex | 0.86 | 204 | 0.31, 0.30 |
| 9 | 64 MiB of ballast | 0.90 | 235 | 0.40, 0.37 |
| 10 | 48 MiB of ballast, incremental bitmaps | 0.86 | 237 | 0.36, 0.29 |
| 11 | The same binary, without a profiler | 0.88 | 232 | 0.44, 0.38 |
| 12 | The same binary, without a profiler | 0.85 | 222 | 0.48, 0.39 |

| Microseconds per relay and round | Run 1 | 3 | 4 | 5 | 8 | 9 | 10 | What the protocol requires |
|---|---|---|---|---|---|---|---|---|
| Garbage collection, with assists | 318 | 202 | 191 | 121 | 109 | 78 | 79 | Nothing |
| Stack growth | 46 | 44 | 9 | 11 | 15 | 18 | 19 | Nothing |
| Ed25519 | 129 | 135 | 145 | 130 | 117 | 139 | 119 | Two verifications |
| SHA-256 and AES-GCM | 107 | 118 | 113 | 109 | 106 | 113 | 104 | 89 KB hashed, 112 KB through TLS |
| Socket reads and writes | 165 | 161 | 178 | 133 | 135 | 138 | 135 | Four exchanges. On loopback a write includes the delivery. |
| Polling and low-water mark | 10 | 11 | 4 | 36 | 33 | 36 | 34 | Nothing |
| Storage | 46 | 30 | 42 | 33 | 24 | 30 | 27 | 7 KB appended |
| CBOR | 86 | 65 | 63 | 45 | 55 | 54 | 48 | Copies |
| Other code of transport and `crypto/tls` | 110 | 124 | 146 | 114 | 102 | 114 | 119 | About 75 TLS records |
| Tally, vectors and `Step` | 76 | 75 | 77 | 69 | 59 | 66 | 63 | One addition and residue, 10 to 15 |
| Scheduler and monitor thread | 101 | 94 | 97 | 80 | 66 | 77 | 79 | Nothing |
| All samples | 1,199 | 1,063 | 1,068 | 884 | 826 | 867 | 827 | |

Cryptography, socket calls, storage and the vector add up to 0.40 ms in run 10, which is the limit of this protocol with the standard library.
The other 0.43 ms has no function above about 10 us outside the runtime. Much of it is probably cache misses, since each request touches the state of a connection that has been idle for seconds.

## Each change

**Parts from memory.** Each enrollment was read, checked and decoded once per keeper. Up to 8 MiB of stored enrollments now wait in memory until every keeper's part is taken;
repeated requests and a longer backlog still read the log. Forwarding fell from 73 to 24 us. The cache admits no entry when full, because evicting the oldest would drop those that are sent next.

**A failure: pooled buffers of any size.** In run 2 one `bytes.Buffer` per log batch allocated 337 MB and the senders' buffers 295 MB. A `sync.Pool` keeps one per processor and loses it after two collections,
and each regrows by doubling. With buffers per record and per size class, the whole run allocated 1,020 MB instead of 1,498, of which 312 are handshakes.

**Parts without reflection.** 256 parts take 54 us instead of 365 (`BenchmarkEncodePartsRequest`), which is 7 us per relay with six keepers.

**Pooled goroutines.** Stack growth fell from 44 to 9 us. Run 4 shows no gain in the total. The first version let a report wait in the workers' queue while it held the budget; run 8 has the correction.

**One epoll instance.** `collector-speed.md` rejected an own poller as a second network layer. This one only replaces the wait of an idle connection without a deadline, and other systems keep the goroutine.
Collection fell by 70 us and socket reads by 32, and polling rose by 32. An idle connection takes 9.7 KB instead of 12.2 (`BenchmarkReportBurst`). The first version called `epoll_ctl` under the poller's mutex.
Its report phases were the slowest (runs 5 to 7), and its bursts took 93 to 132 ms in that benchmark against 77 to 97 ms with neither pool nor poller. After the correction they took 0.29 to 0.48 s in runs 8 to 12, against 0.29 to 0.41 s before the poller.
Further runs of one commit, in turn with and without pool and poller, do not resolve a difference in that phase. Without the poller, as on other systems, the peak can exceed 256 MiB.

| Pool and poller | Figure, ms | Peak, MiB | Report phase, s |
|---|---|---|---|
| Without | 1.08 | 245 | 0.44, 0.35 |
| With | 0.88 | 221 | 0.35, 0.28 |
| Without | 0.93 | 270 | 0.30, 0.26 |

**Ballast.** The live heap is about 85 MB, so `GOGC` 35 left less room than one enrollment burst needs. A higher percentage would cost hundreds of megabytes at 100,000 relays, and the ballast adds a constant.
It saves 30 us of collection and costs about 30 MiB of peak; the totals of runs 8 to 10 do not resolve that gain. If memory becomes the tighter target, remove it first.

**Incremental bitmaps.** Each commit of the sum visited every enrollment under the collection's mutex. That is 3 us per relay at full size, but at 100,000 relays it took 3.0 to 5.2 ms per commit, and now takes 7 to 10 us
(`BenchmarkSnapshotSum`, with a small vector). The same benchmark gives 321 bytes per relay for a round with enrollments, or 32 MB at that size.

## Not done

| Option | Upper bound on the gain | Why not |
|---|---|---|
| Announce the outcome with the next descriptor | About 90 us | The descriptor comes after the time at which a relay saves an undecided report. |
| Delay the descriptor until the outcome, or until the report's confirmation | About 90 us | A relay would no longer hold the next descriptor a whole round ahead, which lets it count through an outage of the tally. |
| Send only what changed in the descriptor | Below 15 us | Encrypting and encoding it take 11 us of that exchange's 107. The rest does not depend on its size. |
| Batch verification | About 60 us, half of Ed25519 | It pays from about 16 signatures. Enrollments arrive 0.3 ms apart and would have to wait, reports would hold their vectors meanwhile, and it accepts more signatures than the present rule. |
| Fewer calls of `Step`, fewer commits of the sum | 11 us and about 10 us | Too small for a further delay. |

## Protocol 2

A single node takes 0.95 ms (0.90 to 1.03) at full size, v0.1.0 0.97, and **the target of 0.6 is missed**. Segments halve the bytes and one signature is no longer verified, but the reading of the time is a fifth exchange.
The roofline, without system calls, is 0.31 ms with all cores busy. `perf` with 2,000 relays on 4 cores gave 0.78 ms: system calls 0.26, the report's hash and signature 0.11, and no other item above 0.06.

| Not built | Upper bound, ms | Why not |
|---|---|---|
| Unsigned reports, since TLS authenticates the relay | 0.11 | The signature is the only cryptographic check between the seal and the addition. The checksum is linear. |
| No reading of the time before the seal | 0.10 | It is what detects a reverted snapshot. |
| A descriptor without its unchanged measurement | 0.015 | The exchange costs the same, and a relay would need a second path to verify it. It saves a few KB per day. |

## Reads, timers and garbage

The runs had three rounds of 8 s at full size, on 32 virtual Zen 3 cores. `perf` attributed each sample to the innermost function of this project. Before: socket writes 167 us, reads with decryption 94, collection 93, the report's signature 91,
re-arming epoll 27, and read deadlines 21, of 931.

| Change | Gain by itself | Outcome |
|---|---|---|
| One read for a record's header and body, and an exact read-ahead for a payload | Reads from 88 and 94 us to 76 | Kept |
| A frame's read deadline is set only when the socket is read | 14 and 21 us to 9 | Kept |
| Merkle pairs, leaves and paths without garbage | They were 7% of the allocated bytes. Collection from 77 and 93 us to 73. | Kept |
| The three together | 0.88 to 0.95 ms before, 0.79 to 0.88 after, on different machines | |
| 28 threads instead of 16 | 0.88 to 0.89 ms against 0.79 to 0.88, and the same report phase | Not kept |
| `GOGC` 45 instead of 35 | About 3%, for a peak of up to 265 MiB | Not kept |
| 160 idle workers instead of 32 | None: 0.84 to 0.92 ms against 0.79 to 1.05 | Not kept |

The target of 0.6 stays out of reach with five exchanges: on loopback each answer costs about 28 us in the kernel, which includes waking the relay. Edge-triggered epoll would save about 12 us, but a missed edge
would hang a connection, so it was not built.

## A digest in place of the signature's verification

The tally hashed each report twice and verified its signature: 33, 33 and 78 us in one profile. The two tables above kept the signature because it was "the only cryptographic check between the seal and the addition". That asks for a hash, not for a signature.

| The signature gave | Now |
|---|---|
| Detection of a change in the relay's or the tally's memory, which the linear checksum can miss | The report's `seal_digest`, computed at the seal. The tally's one hash of the vector serves this and the shard's record. |
| The relay's identity, round and enrollment | The digest covers all three, and mutual TLS has authenticated the same key. The tally never stored or passed on the signature, so no third party relied on it. |
| Protection from someone who can write the relay's state, but not read its key | A relay verifies the signature of a report that it loads, and only then sends a digest. |
| A secret that salts the stored hash of the vector, and the seed of the tally's noise | Unchanged: the relay still signs, in 25 us, and the signature is hashed as before. A dishonest relay can now send any bytes instead, but could already choose among many valid signatures. |

A report whose digest is absent or wrong is judged by its signature, so stored reports of earlier releases need no migration. What is lost is a second line behind TLS: whoever could forge records of an established connection, without the relay's key, could now change a report. The same attacker could already forge the tally's confirmation or the relay's consent.
The change saves 111 us, and adds 46 bytes to a report. An HMAC as the salt would also have saved the relay's 25 us, but a report stored by v0.3.0 would then need a second rule for its record.

## Protocol 4

Grants and audits had raised the figure well above that of v0.3.0, and the target was 0.45 times the latter. A relay now has about eight exchanges per round: three statuses, the time, 1.7 grants, the enrollment and the report.
The local profiles are of `swarm` with 3,000 relays on 3 cores of a busy machine, where equal runs differ by 30%. So each change is judged by its own category, in microseconds per relay and round.

| Change | Gain by itself |
|---|---|
| The digest above | Hashes and signature from 144 to 27 |
| Sockets are read and written with `RawSyscall` | The runtime's monitor thread from 118 to 32, and the scheduler from 90 to 54. In a keeper, from 46 to 36 and none. |
| Fewer threads | With 6,500 relays on 32 cores, two rounds each: 1,114 and 1,007 with 16 threads, 789 and 814 with 5. The reports took 0.35 to 0.54 s with either. The limit is now 8, which leaves more for handshakes and larger rosters. That value was not compared by itself. |
| No closures for a frame's read limit, and no list for a lookup of a collector | They were 12% of the allocations, and 5% of their bytes. The time was not resolved. |
| 16 MiB of enrollments in memory instead of 8 | At most 30, which reading them back from the log took on 32 cores. Not measured alone. |

**The monitor thread.** I had taken it for a fixed cost of the runtime. But every `syscall.Syscall` wakes it from its long sleep, after which it polls every 20 us, and a write on loopback outlasts that interval, so it also handed the processor to another thread. A non-blocking socket needs neither.
The test network wraps its sockets, which bypassed the change in the first run at full size. Its wrapper now calls the same functions.

**Threads.** With 16, a burst made requests queue at the mutexes until about 200 held the whole budget for reports, and each further one then got a goroutine and a new stack. Collection and spinning also grow with the idle processors.

| Failed or not built | Finding |
|---|---|
| A timer slack of 300 us for the collectors | 1,078 and 1,041 against 1,114 and 1,007, and slower enrollments |
| A limit on the running workers instead of the threads | A worker may block on a slow peer, so the limit would need a timeout, and would slow down slow links. |
| The grant of a report also carries the time | About 75 us and a round trip. The relay would have to seal before its reading, and hold a grant while that reading fails its checks. It is the largest gain left. |
| No grant for an enrollment on a link that was fast | About 100 us, but only above several Gbit/s, and the link may have become slower. |
| More room for garbage | About 50 us for 40 MiB more, with a peak that is near 256 MiB already |
| Edge-triggered polling | Up to 30 us. A late event for bytes that have been read would block a worker. |

**Roofline.** In the profile at full size, the kernel's part of the socket reads and writes was 290 us, of which about 90 wake the relay's process on loopback. Hashing took 41, and TLS's cryptography about 60. With the vectors and the log that is 0.42 ms of that run's 1.37, before any encoding, scheduling or collection,
on a machine where v0.3.0 took 1.57. The target of 0.45 times would leave 0.29 ms for all of those, which took 0.95. It needs fewer exchanges, not faster ones.

**Outcome: the target is missed.** `full-size.toml` ran in memory on 32 cores, in turn with v0.3.0. The cores waited for their host for about a fifth of the time that they had work, and the last pair is the worst for both versions' tally.

| Pair | Tally, ms: v0.3.0, now | Keeper, ms | Turnaround of each round, s |
|---|---|---|---|
| Before the last three changes | 1.57, 1.35 | 0.39, 0.32 | 5.59 and 5.38, 3.00 and 2.58 |
| 1 | 1.04, 1.04 | 0.29, 0.31 | 2.46 and 2.05, 2.12 and 1.99 |
| 2 | 1.18, 1.17 | 0.28, 0.33 | 2.11 and 2.45, 2.72 and 2.40 |
| 3 | 1.26, 1.54 | 0.29, 0.41 | 2.53 and 2.52, 4.31 and 4.59 |

The changes have paid for the grants and the audit, and no more. Nothing but the host's load is known to explain the third run. `swarm` gave 1.22 and 1.00 ms just after it, so these runs do not confirm a gain from eight threads.

## Steps, commits and digests

**Problem.** The digest had saved 111 us, and the total had not moved. I looked for what had been added since v0.3.0.

**Method.** `perf` on `swarm`, on 3 Xeon cores of a busy machine. With 6,500 relays the tally took 457 us: sockets and epoll 96, collection with allocation about 75, `Step` 38, CBOR 36, SHA-256 26.
Nothing else reaches 25. The grants' queue takes 15 itself, and the audit's projection 3. So no added function explains the figure, but the exchanges do: 7.8 per relay, where v0.3.0 had about six, each with its system calls, garbage and wake-ups.

| Change | Gain by itself, us per relay and round |
|---|---|
| After 32 steps in quick succession, one `Step` per 2 ms | 119 to 113 with 2,000 relays, which is within the noise. It bounds a cost that was 368 of 1,838 in a run whose tally had priority over slow relays. That run was not repeated. |
| A tally's only node waits up to 20 ms for a group of a sixteenth of its records | Writing the sum from 16 to 5 |
| `MarshalBinary` on digests and keys | 191 to 49 ns to encode one, and 237 to 74 to decode it; about 8 us |
| The three together, `full-size.toml` with rounds of 10 s on 32 idle cores, in turn | 1,122, 1,069 and 984 before; 1,051, 1,025 and 968 after. The ranges overlap. |

**Wrong guesses.** I expected the step loop and the commits to run without pause on 32 cores, and to explain why the tally takes twice as long there. They did not. The relays saturate that machine too.
The likely cause is that its cores share their caches with 650 processes, but it was not profiled. A fixed interval of 10 ms between commits was my first version. It delayed every second report of a small network, and failed the tests whose clock stands still.

| Not built | Bound on the gain |
|---|---|
| The reader writes an immediate answer itself, instead of waking a worker | About 15 us: only two of the exchanges have one |
| Half of the 62 KB of garbage per relay. No site has over 12%. | About 35 us |

**Outcome: 0.97 times v0.3.0, and the target of 0.45 is missed.** It equals 0.47 ms. Cryptography and the vector take 0.28 of that with all cores busy, and the kernel's part of the exchanges 0.29.
