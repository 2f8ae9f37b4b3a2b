# A clock that booted behind withdrew, disputed or cost exact rounds

**Found by** an independent model, testing relays under clock faults and reboots.

**Symptom.** After a power loss, the relay withdrew its confirmed report. After a clean reboot it disputed a published result, or gave up the running round.

**Cause.** A heartbeat's date alone was evidence against a round, and the wall clock alone decided whether a stored descriptor had ended. The schedule kept a closed round.

**Fix.** A round keeps the instant of its first reading after the end, and no later heartbeat is evidence against it. A round is not adopted once the readings show its end, and leaves the schedule when it is dropped. The same rule found a wrong total: an undeclared daemon that ran under a wrong clock cost no round. It now costs that of its true time.

**Failed attempts and wrong guesses.** Taking the lower bound as evidence in every case was a regression, which a tester of the fix found. With a clock 0.8 s behind, a run that ended between a round's true start and its cut passed for a second daemon.

**Cost.** A further write of the schedule in some rounds.

**Tests.** `TestClockThatTheReadingsRefuteCostsNoRound`, `TestStaleBootClockDisputesNoPublishedRound`, `TestUndeclaredDaemonCostsTheRoundOfItsTrueTime`.
