# Open: a revert to a memory snapshot loses events if the clocks advance with it

Found by an independent model, reading the journal.

**How it showed.** In a unit test only: the relay and its daemon have the state of second 20 at second 40, and the report lacks 20 s.

**Two executions.** In one, the machine is cut off from the tally, counts for 20 s and is reverted. In the other, it is paused for 20 s. Without help from the hypervisor, every party ends with the same state, and a pause must keep the round. A revert that leaves any of the wall, monotonic and raw clocks behind is caught, or is within `max_source_gap`.

**Next step.** Many hypervisors change a *VM generation ID* at a revert, which the relay could watch; that was not built, for want of a machine to test it on. While the tally is reachable it could be a witness: the relay sends a sequence number several times per `max_source_gap`, and gives up if the tally has seen a higher one. Or sources declare their stalls, and one that coincides with the relay's pause is a gap, which would cost every long pause of a machine its round. These two change a protocol; neither was built.

**Test.** `TestRevertToAMemorySnapshotWhoseClocksAdvance`, expected to fail.
