# A source's stream proves its own completeness

This replaces the mechanisms of [ticks](event-ticks.md), [gaps](coverage.md) and [the clock error](clock-error.md). The rules are in [the protocol](../docs/protocol.md#coverage).

## Problem

Of the 83 known issues of v0.3.0, 52 concerned a relay, its sources or its clock, and 29 of those were wrong totals. The forwarder and the relay inferred what a producer had done, from file events, arrival times and marker files. Each inference had a counterexample, and each fix added an inference: the list had grown from 34.

## Decision

Whoever writes events also dates, numbers and checksums them, and each run names its predecessor. The relay then only checks a chain. `internal/coverage` does that without I/O, and never sees an event.

| Question | v0.3.0 inferred it from | Now it is recorded in |
|---|---|---|
| Which daemons feed the relay? | The most that had overlapped | The configuration |
| Did a run crash, or never arrive? | Goodbyes, marker files and a list of awaited sources | `last`, and `previous` from the run file |
| Are lines missing or repeated? | Declared losses, and file events | `sequence` and the CRC |
| Was the clock wrong? | Steps, slews, corrections, outages, and sources' leads and lags | The uptime of two heartbeats, against readings |
| Did a batch count? | A bye, and records of failed commands | Its ID, in the round that it committed to |

## Options

| Option | Outcome |
|---|---|
| Go on patching | It had not converged. |
| A bridge for event protocol 1 | Version 1 neither links runs nor states uptime. A bridge keeps three known wrong totals, or loses the round at each restart of the relay. |
| Cut each round by the dates alone | A clock step then drops or repeats events. With one shared cut per boundary, a step inside a round costs nothing; v0.3.0 excluded it. |
| A stall covers its whole time | A revert to a memory snapshot looks the same, and would be unbounded. |
| Keep the round if `copytruncate` lost nothing | Only idle relays would survive it, so inclusion would show load. |
| Accept a reading whose round trip exceeds `max_source_gap`, as v0.3.0 did after two tries | A suspension of that length gives the same readings. The relay now repeats them, and says that they were slow. It used to blame its clock, as 4 of 200 overloaded relays did. |

The price is the exclusions that [the manual](../docs/relay-operators.md#what-costs-a-round) lists: overlapping reloads, a source's first round, long stalls, and a source that stays down until the deadline.

## Design-stage results

A model with one source, three rounds of 20 s and steps of 250 ms checked streams by random schedules, and batches exhaustively. It detected 29 broken stream rules and 9 broken batch rules. By reasoning, the design removed 25 of the 52 issues, bounded 5 and redefined 2; 3 were unknowable, and 17 remained.

Two of the model's schedules still gave wrong totals. Each now has a rule:

- A relay's disk is reverted after its report, and the clock crosses that boundary again, so two rounds use different cuts. A run that learns of an unknown run's report now counts the next round only as it would after a crash. Requiring that the previous round's cursor has reached the cut would be simpler, but a restart across a boundary would then cost the round after every broken one.
- A pipe's backlog passes for the previous round's downtime, because a second daemon has taken the cut. An undated heartbeat 0 now also counts against a round that has just ended.

## What building it changed

| The design said | What happened | Now |
|---|---|---|
| A heartbeat is valid if its CRC matches. | A resend starts with a heartbeat without its events, which is valid only if its frame was empty. An idle relay enrolled 0.8 s sooner. The simulation showed such a difference in 15 of 38 pairs of runs with other events. | The CRC is checked only for heartbeat 0 and a direct successor. No other can be a cut or add a frame. |
| Add each boot's uptime. | After a move, the new machine's uptime began long before, and would hide any clock error. | It counts only if the wall clock's downtime has room for it. |
| Readings are saved with the checkpoint. | After a crash in an outage of the tally, the next round had no lower bound. | The schedule has them too. They stay true on an old disk. |
| A daemon's restart in a pause of the relay may cost the round. | The later run's connection can be read first. | For 1 s after a pause, heartbeat 0 waits for its predecessor. |
| `absent` needs the round's end. | A clock that is briefly ahead would close the round to batches for good. | The round stores the aborted ID. |
| Evidence counts until the report. | The relay delivered reports that it knew to be incomplete. | It withdraws them with a conflict notice. |
| A frame is dated by its readings. | An independent test showed that a reboot's first frames, which precede its first reading, went to the interval in which the downtime began. | The wall clock dates them, within the allowance. Waiting for a reading would fail in an outage of the tally. |

## Speed

`BenchmarkSocketEvents` on one shared core, with the sender's work, in three alternating runs: 6.4, 6.6 and 5.0 million events a second, against 4.4, 5.7 and 4.5 for v0.3.0. The CRC is computed per read buffer, not per line. No change was measured by itself.

## Wrong guesses

- That stored readings are harmless in any encoding. The erasure test found files whose sizes differed by 1 and 141 bytes between an idle and a busy relay, because load changes round trips and their number. They now have a constant size. Their values still show round trips, as [the tally sees them](load-side-channels.md#limits).
- That one reading just before each seal is the simplest schedule. It queues behind other relays' reports, and its round trip now counts against `max_source_gap`. The first reading is again at the round's end.
