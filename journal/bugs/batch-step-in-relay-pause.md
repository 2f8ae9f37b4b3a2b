# A clock that is behind only during a relay's pause moved a batch out of its round

Found by the simulation, in a range of seeds that had never run (5,005,219). It has not been shown with real processes.

**How it showed.** In batch mode, the clock stepped back 15 s while the relay was paused, and returned after the batch had ended. The relay was included without 3 s of its events, at a `max_source_gap` of 2 s.

**Cause.** Only a hello reports a step. The ID that the step ended was connected already, and got its `bye` without another hello. No source ran when the clock returned. In continuous mode the gap would show it.

**Fix.** A goodbye carries `step_ms` and `stepped_at_ms` too. The relay takes them if it was paused until that source's last tick or later, and the hello had none.

**Not chosen.** Taking every goodbye's step would charge each step that the relay has seen itself twice. Reconnecting for another hello would do the same.

**Cost.** Two optional fields in the event protocol.

**Tests.** `TestBatchUnderAClockThatIsBehindOnlyInAPause`, `TestStepThatTheRelayHasSeenIsNotChargedAgainByAGoodbye`, and that seed.
