# The simulation required a reading of the time sooner than a relay dials

**Found by** the simulation, seed 1022941. The mistake was in its check.

**Symptom.** A relay rebooted while the tally was cut off. The tally returned 0.2 s before a round's start, and the relay reached it 0.3 s after that start. The reboot therefore counted against `max_source_gap`, as the manual says, but the check required the relay's inclusion.

**Cause.** The check assumed a reading at the instant of the tally's return. A relay dials every 0.6 to 1.2 s.

**Fix.** After an outage of the tally, the check allows `failover.MaxDialInterval` for that reading.

**Test.** `TestRebootedRelayReadsTheTimeWithinOneDialInterval` requires the inclusion after a return 1.3 s before the start. With the old check, it fails for a return 0.2 s before it.

**Check.** Another model saw that test fail when a relay ignored its readings for 10 s after a reboot, and when it dialed 20 times more slowly. It passes at 4 times, which is no fault here: shortly before a start, `limitWait` cuts any longer wait to `MaxDialInterval`.
