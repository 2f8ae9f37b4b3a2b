# Roles as callback state machines over one environment

## Problem

The same relay, keeper and tally code has to run in a daemon that takes 6,500 reports in under a second on many cores, and in a
single-threaded simulation in which a seed fixes every interleaving.

## Options

| Option | For | Against |
|---|---|---|
| Goroutines and blocking calls, tested under `testing/synctest` | Shortest code | synctest fixes time, not scheduling: a failing seed does not repeat, and crashes at a chosen write need a way to stop every goroutine of a node. |
| A pure `Ready` loop as in etcd's raft: inputs in, writes and messages out | Simplest to simulate | One loop does all work. The starting design's figure of two signature checks per relay, 0.9 core-seconds per round, would be serial, so verification has to move out of the machine, and then the simulation no longer tests it. |
| Thread-safe handlers that block on storage but never on the network, a level-triggered `Step`, and a `Runtime` for calls and background tasks (chosen) | Handlers verify in parallel outside locks. The simulation runs them one at a time. | The simulation cannot interleave inside a handler, so data races need the race detector and real processes. |

None of the rejected options was built. `Step` looks at the state and does what is due, rather than reacting to events, so that
start-up, a retry and a clock step all take the same path.

## Storage errors stop a collector

`Runtime.Exit` does not return. After a failed write or fsync nobody knows what the disk holds, and recovery at start-up is the
code that already handles every such state. Returning errors would have added a second recovery path to each of about twenty
writes. A relay is different: its vector is only in memory, so it keeps counting when a write that merely serves a restart fails.

## Own framing instead of HTTP

A relay needs a long poll, an enrollment and a report in flight on one connection. HTTP/1.1 would need up to three connections,
each with a handshake that the starting design measured at 916 us for both ends, against a budget of 1 ms per relay at the tally.
HTTP/2 keeps several goroutines and buffers per connection. [transport-libraries.md](transport-libraries.md) has the measurements.
