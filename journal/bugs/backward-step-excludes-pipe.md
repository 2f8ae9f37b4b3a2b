# A backward clock step excluded a pipe with numbered heartbeats

**Found by** an independent model, testing the fixes to `send`.

**How it showed.** A step of -1.5 s in a round's first seconds excluded 6 of 6 relays as delayed.

**Cause.** `AdvanceTick` compared a heartbeat of the new clock with the last mark, which was on the old one, and declared an undated stall.

**Fix.** The delay is measured against the earlier of the last mark and the current time.

**Cost.** Until the next mark, a backward step hides a real delay of the input of up to the step's size.

**Test.** `TestHeartbeatAfterABackwardStepIsNoStall`.
