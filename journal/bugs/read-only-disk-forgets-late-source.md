# A failing disk lost the evidence against a saved report

**Fixed.** While its state directory fails, a run that owes the collectors a notice or a fencing enrollment creates the empty file `SOCKET.lost-ROUND`. Any later run gives up that round, and withdraws its report. An earlier argument for a limit had overlooked that the socket can be on another volume.

**Not chosen.** Discarding a saved report after each crash would exclude healthy relays, and would not help once the tally has the report.

**What remains** is the [proven limit](../../docs/threat-model.md#proven-limits) of an [undeclared daemon](undeclared-daemon-is-missed.md) without a trace. If neither directory takes a byte, the tally is unreachable, and both the relay and the daemon end, then every surviving party has the state of a relay that has crashed in an outage of the tally. That relay must be included.

**Narrowed** by [event protocol 2](../event-streams.md). Only an undeclared daemon can refute a saved report. Tests: `TestUnverifiedReportIsWithdrawnOnLaterEvidence`, `TestLateSourceThatDiesWhileTheDiskIsReadOnly`. The rest of this entry describes event protocol 1.

Found by an independent model, testing the fix of [a report that ignored a loss](unverified-report-ignores-loss.md).

**How it showed.** The tally was down, and a relay had saved an unverified report. Its disk filled up. A second daemon, unknown until then, left a run file and was killed. After a restart the relay was included with 160 of 278 events.

**Cause.** The report's file could not be replaced, and looked complete. The run file was deleted already.

**Fix.** A file that lacks evidence and cannot be replaced is removed, which works on a full disk. Run files stay until the evidence is durable.

A restored report also compares new evidence with that in its file. It used to compare with none, so a stale `is_withheld` could cost the round at a later crash.

**Wrong guess.** That a report which is restored on a read-only disk must wait for sources to connect again. A relay does not start there, because it cannot create its status socket, so that wait was removed. Waiting after every restart excluded healthy relays that return just before the deadline.

**A second fix.** An independent model noted that the run directory can be writable while the state directory is not. If the report's file cannot be updated, the relay now writes a run file for each source whose ticks the report lacks, also just before it exits for that error. While such a file stays, a source that has died is taken to run, which can cost the following rounds too.

**Left open at the time.** The run directory is read-only too, as in the default layout, or is on a tmpfs that a reboot clears. The late source connects and so leaves no run file, and then both it and the relay end before the tally returns. In another execution that source never ran. The relay's next run finds the same files in both, and no other party has heard of the source. A source whose ID has a `/` can have no run file either; the shipped clients use no such ID.

**Cost of the remedy.** Discarding every unverified report that has no checkpoint would exclude each relay that [crashes in an outage of the tally](crash-while-awaiting-time.md), and would not find a source that [never connects](undeclared-daemon-is-missed.md). `source_count` covers both for a daemon.

**Test.** `TestFullDiskDoesNotHideEvidenceAgainstAnUnverifiedReport`, `TestRunFileStaysUntilItsEvidenceIsSaved`, `TestReportThatIsNoLongerWithheldOutlivesACrash`, `TestRunDirectoryKeepsALateSourceWhileTheDiskIsReadOnly`, `TestRelayRecordsALateSourceBeforeItExitsOnAReadOnlyDisk`.
