# Open: a revert passes for a clock error of a restarted tally

**Found by** a model that checked the limit of [the fix for reverts](memory-snapshot-with-advancing-clocks.md). It is what remains of [a wider bug](revert-before-a-reboot.md).

**Symptom.** In a unit test: a machine is reverted by 10 s with its clocks, the tally's node restarts before its next answer, and no step sets the machine's wall clock in that boot before the round's end. The relay is included with 50 of 60 events. An independent model showed it with real processes too. `max_source_gap` bounds the loss.

**Cause.** A restarted node has no uptime to compare. The relay gets the same answers as when all collectors have restarted with clocks that are 10 s ahead.

**Attempts.**

- Comparing the collectors' time alone was built, and excluded every relay after such a restart of the collectors.
- Keeping the gain until the wall clock is stepped is in place, and ends the loss wherever NTP steps the clock. A slew is as slow as the uptime's drift, so it shows nothing.

- [Checking a cut by the next reading](boot-without-reading-moves-events.md) does not apply. Both cuts are right here, and the events are lost between them.

**No proof.** The model that checked this limit accepts it only if all collectors restart. If one node does, the other collectors' uptimes tell the executions apart.

**Built, and not adopted.** With [a patch](../experiments/peer-uptimes.patch), each collector states its raw uptime in its answers to polls, and the tally passes those of two other collectors on to the relays, which compare them like the node's own. The test below then has no wrong total, and the relay's other tests and 12 simulated schedules pass. It has not run on real processes. It adds a field to three messages, and the protocol was frozen when it was built. A lying keeper could then exclude every relay, so it should also require that two collectors agree. A restart of all collectors would remain.

**Test.** `TestRevertBeforeARestartOfTheTallyWithAClockThatStaysBehind`, expected to fail.
