# Open: a revert passes for part of a reboot if the tally is unreachable in between

**Found by** a model that checked the limit of [the fix for reverts](memory-snapshot-with-advancing-clocks.md), which had called this case proven.

**Symptom.** In a unit test: a machine is cut off, reverted by 10 s with its clocks, and rebooted. It is included with 50 of 60 events. A clean stop of its daemons and relay does the same. An independent model showed, with real processes, that this also hides a revert while a daemon runs again and the relay is still down. So does a restart of the tally's node before its next answer, if the machine's wall clock is still behind. `max_source_gap` bounds the loss.

**Cause.** Only the tally's next answer shows the missing uptime. A clean stop asks for one, and without it the lost time looks like downtime. A restarted node has no uptime to compare, and comparing its time excluded every relay when the collectors restarted with clocks that were ahead.

**Failed attempt.** [A patch](../experiments/unverified-stop.patch) costs the round if a stop had no reading and over 5 s are missing afterwards. It ends the loss, and passes the relay's other tests. It is not adopted, because it excludes, without any revert:

- each relay that reboots while the tally is down, although no relay may be excluded for a collector's outage;
- each bridge at each reboot, if its proxy stops before its relay.

The brief allows those exclusions, so this is a choice and no proven limit.

**Tests.** `TestRevertBesideARelayThatHasStoppedAfterItsDaemon`, `TestRevertBeforeARebootWithoutTheTally` and `TestRevertBeforeARestartOfTheTally`, expected to fail.
