# After a move with a wrong clock, events counted in the wrong round or hour

**Found by** an independent model, testing relays under clock faults and reboots.

**Symptom.** A relay moved to a machine whose clock was briefly ahead by more than its uptime. The next round had 379 events for 210, or the intervals had 30, 0, 0, 13, 50, 50, 50 and 200.

**Cause.** Two wall clocks decided that the new machine's whole uptime followed the old run.

**Fix.** A boot's uptime counts from the relay's start. It counts from 0 once the first reading leaves room for it, and from a source's heartbeat 0 that continues a run of the previous boot.

**Failed attempts and wrong guesses.** Waiting only for a reading would have rejected the cuts of a daemon that starts long before its relay in an outage. The run file is the evidence for those.

**Cost.** Without a reading, the time from the kernel's start to the first process counts as downtime.

**Tests.** `TestUptimeOfAnotherMachineCountsOnlyOnceConfirmed`.
