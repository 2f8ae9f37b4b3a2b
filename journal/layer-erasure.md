# Erasing a layer's secrets without a child process

## Problem

A child process per layer ([worker-processes.md](worker-processes.md)) cost 9 to 12 ms, against a budget of 6 ms for a relay's
whole round, and 6,500 of them at once exhausted the machine's process IDs. It also erases less than it seems to: the kernel frees
a dead process's pages and pipe buffers without clearing them.

## Options

`BenchmarkCreateLayer`, one core, 6 keepers, default measurement, one run on a busy machine:

| Option | CPU | Page faults | Verdict |
|---|---|---|---|
| In process, no erasure | 2.0 ms | 3 | The floor. Unsafe. |
| Child process | 12.2 ms | 407 | Kept for platforms where the next option cannot work. |
| In process, then overwrite registers, stack and heap (chosen) | 2.7 ms | 22 | |
| Start the child before the window opens | | | Moves the cost without removing it. Not built. |
| `runtime/secret` | | | Needs `GOEXPERIMENT`, so a plain build would lack it. Not built. |
| An own HPKE that never allocates | | | New cryptographic code, and its erasure would rest on escape analysis. Not built. |

The documented runtime setting `clobberfree=1` makes the collector overwrite every object that it frees. The relay creates the
layer on a pre-grown stack with signals blocked, zeroes registers and stack, and forces a collection. The runtime reads the
setting only from the environment, so the relay executes itself once more at start-up, with `GODEBUG=gcshrinkstackoff=1,clobberfree=1`.

## Why it can be trusted

- At start-up the relay frees a test object and has the kernel read it back. If it is not overwritten, the relay uses children.
- If the stack moved during a layer, the layer is discarded, and whatever was left behind protects nothing.
- `tests/erasure` searches the real process for seeds, masks and noise. With the forced collection removed, it found a seed in
  six memory captures; with it, none.
- Concurrent layers share a collection. A caller reads the count of collections after its layer has ended, and skips its own only if another
  has begun since. That one holds the mutex until it has swept.

One weakness is known from the runtime's source and was never observed: a conservative scan of another, preempted goroutine can
keep a dead object until the next collection, which the runtime forces within two minutes.

## Cost in the test network

A collection took about 1.3 ms per layer when ten relays shared a process and created layers in turn, 8.5 of the 30 core-seconds
that relays spent on enrollment. Letting them overlap, so that one collection serves several, shortened the relays' part of the
enroll phase from about 1.1 s to 0.7 s. A relay with its own process pays for its own collection, about 0.7 ms.
