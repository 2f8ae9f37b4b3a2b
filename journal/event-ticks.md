# Sources group events into one-second ticks

**Replaced** by [event streams](event-streams.md). A frame still lasts one second, for the reasons below.

## Problem

A total must be the exact sum of the included relays' counts, yet the relay and the daemon that feeds it restart independently. After a broken
connection the source must know what to resend, and the relay must know whether it missed anything. No stored cursor may reveal a count.

## Options

Ticks come from the starting design. The first two options were rejected by argument and not built.

| Option | Outcome |
|---|---|
| Raw events, counted on arrival | Rejected. A write succeeds once the kernel has the bytes. With the 212,992-byte socket buffer of the test machine, a relay that stops can lose up to about 2,900 events of 72 bytes (derived), and neither side can tell how many. Resending counts some twice. A paused relay files its backlog under the wrong round, and an idle source looks like a dead one. |
| A sequence number per event | Rejected. It gives exactly-once delivery, but the number in a checkpoint is the relay's unmasked event count. |
| Ticks | Chosen. The cursor is a time. A tick has one round, an empty tick proves that nothing happened, and a missing tick is a visible gap. |

Ticks cost one write a second from an idle source, and a buffer of raw events in the source.

## Buffer size bounds throughput

A tick is acknowledged only after it closes, so the buffer must hold a whole second. The limit is `BufferBytes` / line length per second.
Measured with `go test ./client -run '^$' -bench Send -benchtime 20000000x`: 72-byte events in blocking mode, to a fake relay that only splits
lines, one run each on a shared 32-core AMD EPYC.

| Buffer | Derived limit | Measured |
|---|---|---|
| 64 MiB | 0.93 M events/s | 0.98 M events/s (the first and last ticks are partial) |
| 192 MiB | 2.8 M events/s | 2.8 M events/s |
| 1 GiB | 14.9 M events/s | 3.5 M events/s; the buffer is no longer the limit |

The default is 192 MiB, which clears the target of 2 M events/s for `kalcount send`. Two ways to use less were rejected without being built.
Releasing bytes once they are written would lose the open tick at every clean relay restart. Closing ticks ahead of the clock would file events
under a later round.

## Smaller decisions

- **Blocking is off by default.** It lets `kalcount send` deliver any file without loss, but in a daemon it would let measurement stall traffic.
  A daemon discards instead, and the gap excludes the relay.
- **Empty ticks take no buffer space, but expire like the others.** Otherwise [inclusion shows whether there was an event](load-side-channels.md).
- **The buffer is made of pooled 4 KiB chunks.** A growing slice leaves copies of client addresses in freed memory, where they cannot be zeroed.
- **A backward clock step is measured from the largest clock reading,** not from the open tick. A `welcome` can put the open tick far ahead of the
  clock, and a new source ID would get the same `welcome` again, four times a second.
- **`tick`, `end` and a counted `ack` bypass `encoding/json`.** Parsing an `ack` takes 149 ns instead of 3,413 ns
  (`go test ./internal/tick -run '^$' -bench Parse`). The fuzz test checks that both parsers agree.
