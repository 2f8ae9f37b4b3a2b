# Secrets live in child processes

> **Partly replaced.** On Linux a relay now [creates its layers in process](layer-erasure.md). The key worker and the key files are current, and a [replicated keeper](keeper-replication.md) stores shares in them.

**Problem.** Seeds, masks, noise and round keys must be gone from memory at a known moment, and Go's heap keeps copies.
A relay creates each layer in a child that lives for milliseconds, and a keeper holds each round key in one worker. The
budgets per round are 6 ms for a whole relay and 0.35 ms per relay for a keeper.

All figures are from a 32-vCPU AMD EPYC VM under other load, Go 1.26.8. Process creation is slow and noisy on it:
`/bin/true` costs 1.0 ms of CPU, and an empty Go program 2.6 ms.

## The layer child misses its budget here

`BenchmarkCreateLayer`, default measurement, 6 keepers, CPU of parent and child:

| variant | CPU | page faults |
|---|---|---|
| in process (no certain erasure) | 1.9 to 2.3 ms | 5 |
| child with an empty request | 4.9 to 7.7 ms | 285 |
| child | 6.1 to 11.7 ms, mostly 9 to 10 | 407 |

In a profile of the `kalcount` binary starting as a child, page faults took 32% and package initialization 34%.

| attempt | gain |
|---|---|
| `GOMAXPROCS=1` and `GOGC=off` | 0.9 to 1.4 ms and 160 faults in the test binary; kept |
| building the CRC-32C table on first use | 0.2 ms; kept |
| `GODEBUG=containermaxprocs=0,updatemaxprocs=0` | none above the noise; dropped |
| prefaulting 448 KiB of heap with `MADV_POPULATE_WRITE` | none: 10.5 to 10.9 ms against 9.5 to 10.3; dropped |

Every package-level initializer in the binary is paid once per layer. Parsing the web templates took 1.0 to 1.2 ms when
this was measured; `GODEBUG=inittrace=1` lists such costs. A static binary took 467 faults and a dynamically linked one 528.
We kept the child at first: the 4 to 9 ms that it adds once a day buy an erasure that does not depend on the compiler.
[layer-erasure.md](layer-erasure.md) describes what replaced it on Linux.

## The key worker

`BenchmarkKeeperRound`, 6,500 parts in batches of 128, CPU of parent and worker per relay, three alternating runs:

| worker's setting | CPU per relay | wall time |
|---|---|---|
| `GOGC=100` | 350 to 442 us | 0.54 to 0.73 s |
| `GOGC=400` (chosen) | 275 to 346 us | 0.44 to 0.60 s |
| `GOGC=1000` | 259 to 334 us | 0.44 to 0.60 s |
| `GOMAXPROCS=1` | 215 to 257 us | 1.74 to 2.04 s |

`GOGC=1000` gains little and would allow eleven times the live heap. One thread is cheapest but quadruples the time, which
counts towards turnaround. A sum over 97% of the parts took 8 to 15 ms, and erasure 4 to 10 ms.

## Key files

A key is written in place under its final name, through a descriptor that the parent passes to the worker. Write-and-rename
would leave a temporary file with a secret after a crash. Here a crash leaves a corrupt key that nobody was told of, and
`List` erases it. `List` starts each key's worker, because only a worker may read the secret to verify it.

`RLIMIT_CORE` alone does not stop a core dump to a pipe, so processes also clear their dumpable flag on Linux. The price is
that reading their memory, as an erasure test does, needs `CAP_SYS_PTRACE`.
