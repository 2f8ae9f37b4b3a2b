# The crash of a daemon that cannot write to the run directory passed for downtime

**Fixed.** Beside a paused relay that then stopped, such a run's heartbeats stayed in the socket's listen backlog, which was discarded. A stopping relay now removes its socket, accepts the backlog, shuts down the reading side of each connection, and reads all to their ends before its checkpoint, for at most 1 s. A later write fails, so the sender keeps those bytes. Test: `TestDrainWaitsUntilQueuedConnectionsAreRead`.

A run that makes no connection is a [proven limit](../../docs/threat-model.md#proven-limits) (`TestUnrecordedRunCountsAsDowntime`).

**Narrowed** by [event protocol 2](../event-streams.md). A run without a run file costs the round as soon as one heartbeat arrives. If none does, it passes for downtime, up to `max_source_gap`. The rest of this entry describes event protocol 1.

**Found by** an independent model, testing the fixes to the sources.

**How it showed.** The run directory had mode 0550, as under `ProtectSystem=` without `ReadWritePaths=`. A relay was paused before its enrollment, a daemon took events for 1 s, and both were killed and restarted. The relay was included without 9 to 11 events, with the Go client, the Python source and `send --continuous`. The error stays within `max_source_gap`.

**Cause.** A source takes events without a welcome even if it could not create its [run file](unaccepted-connection-hides-crash.md), and does not log that failure. Nothing of that run outlasts both processes, so the relay finds what it would after a time without a daemon.

**Fix.** For a relay that has crashed too: [time before a run without a checkpoint is never a gap](relay-crash-forgets-run-file.md).

**Left open at the time.** The daemon's whole run lies within a clean stop of the relay. In one execution it takes events and crashes, and in the other it never starts. Both leave the same files and the same later connections, and the second is a reboot, which must keep the round. These were considered, and not built:

- A source that takes no events without a file or a welcome. Its daemon still carries the traffic, and `Open` must succeed without a relay.
- A source that cannot write there declares the time before its start lost. Every clean restart of such a daemon would cost a round.
- A hello field that says so, after which the relay takes no time for a gap in which it may itself have accepted no connection. This is the remedy left to try. It changes the event protocol, costs such a machine a round at each reboot, and misses a directory that is writable again in the next run.

An independent model, testing the fix, once saw the same after a run within a pause of the relay, which then stopped cleanly: 5 of 15 events. Presumably the connection stayed in the listen backlog. Reading that before the checkpoint has not been tried.
A second daemon whose time another one covers leaves no gap, and is [missed after a crash too](undeclared-daemon-is-missed.md).

**What an operator can do.** Let the daemon write to the run directory.

**Cost.** That of the linked fix.

**Test.** `TestDaemonWithoutARunFileCrashesWithItsPausedRelay`.
