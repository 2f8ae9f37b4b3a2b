# A forward step was charged twice under `send --follow` or `--continuous`

Found by an independent model, testing the fix of [a step that was charged twice](clock-step-charged-twice.md).

**How it showed.** A step of 3 s excluded the relay at a `max_source_gap` of 5 s.

**Cause.** The relay lets a source cover the skipped time only if `stepped_at_ms` in its goodbye is `at_ms` plus the step. A forwarder's `at_ms` is that of its last heartbeat, which precedes the step.

**Fix.** A forwarder [reports the step in a hello](suspended-sender-moves-events.md), and its goodbye states that sum. The time from the heartbeat to the step remains a gap. The declared stall begins at the heartbeat, so that gap cannot move to another round.
The ID that follows a step now covers no time until its first heartbeat. It used to say goodbye without `at_ms`.

**Not chosen.** Covering the time up to the step would hide up to `--max-lag` of a daemon's downtime.

**Cost.** A gap of up to one heartbeat interval per step.

**Test.** `TestForwardStepExtendsAForwardersCoverageByOnlyItsSize`.
