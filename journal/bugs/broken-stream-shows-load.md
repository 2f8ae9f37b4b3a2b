# A relay's reaction to a broken stream depended on its events

**Verdict: a [proven limit](../../docs/threat-model.md#proven-limits)**, checked by a model that did not write the proof. Without an event, the damaged log equals a healthy one. With one, including the relay would publish a wrong total.

**Found by** the simulation, in 2 of 1,500 schedules of the profile `relays`. It repeats some schedules with other events, and compares everything that the nodes log, store and send.

**How it showed.** After overlapping runs of a daemon (seed 1056) and after a corrupt frame (seed 1248), the relay logs "a round is not expected to count". With other events, that entry is absent at that point of the trace. The totals are exact.

**Causes.** The guess that a fault had hit no event held for only one seed.

- Seed 1248 had a torn line. With an event after it, the relay took a torn heartbeat for the end of the frame, and noticed the break at the next heartbeat. Without one, the torn line swallowed that heartbeat, and the break showed a second later.
- In seed 1056, an old daemon wrote to its successor's log and exited between two heartbeats. Only an event of it could spoil the frame's CRC.

**Fix.** A control line that is no well-formed heartbeat is damage to the open frame, like a torn event. Both cases then show at the same heartbeat.

**Not chosen.** Looking for a heartbeat at the end of a torn line would let the text of an event pass for one.

**What remains** is a [proven limit](../../docs/threat-model.md#proven-limits). If a fault adds or destroys only events, then without events the relay reads the bytes of a healthy stream, which must count. With one, the frame must not count.

**Test.** `TestTornLineHasTheSameEffectWithAndWithoutEvents`, `TestForeignWriterCostsTheRoundOnlyIfItHasAnEvent`. They replace a test of the two seeds, which any change to the simulation would have moved. `TestEventOfAKilledDaemonInItsSuccessorsLogChangesTheTrace` compares the whole traces for the fault of seed 1056.
The profiles still generate that fault, and seed 511648 showed the limit again, at the first heartbeat after the foreign event. Both daemons now have an event in each second of an overlap, in both runs that are compared.
