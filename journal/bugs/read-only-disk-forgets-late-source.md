# A failing disk lost the evidence against a saved report; a read-only one still can

**Verdict: open**, by a model that checked the argument for a limit. The proof assumes that the run which knew could write no byte. The run directory can be on another volume than the state directory, and v0.3.0 recorded the source there. The relay no longer tries that. If both are read-only, the proof holds.

**Rule that would fix it** (not built). A relay that can neither update nor remove a refuted report records that round in the run directory, and the next run withdraws the report.

**Narrowed** by [event protocol 2](../event-streams.md). Only an undeclared daemon can refute a saved report. Its evidence is lost only if the disk is read-only, the tally is unreachable, and both it and the relay end before either returns. Tests: `TestUnverifiedReportIsWithdrawnOnLaterEvidence`; expected to fail: `TestLateSourceThatDiesWhileTheDiskIsReadOnly`. The rest of this entry describes event protocol 1.

Found by an independent model, testing the fix of [a report that ignored a loss](unverified-report-ignores-loss.md).

**How it showed.** The tally was down, and a relay had saved an unverified report. Its disk filled up. A second daemon, unknown until then, left a run file and was killed. After a restart the relay was included with 160 of 278 events.

**Cause.** The report's file could not be replaced, and looked complete. The run file was deleted already.

**Fix.** A file that lacks evidence and cannot be replaced is removed, which works on a full disk. Run files stay until the evidence is durable.

A restored report also compares new evidence with that in its file. It used to compare with none, so a stale `is_withheld` could cost the round at a later crash.

**Wrong guess.** That a report which is restored on a read-only disk must wait for sources to connect again. A relay does not start there, because it cannot create its status socket, so that wait was removed. Waiting after every restart excluded healthy relays that return just before the deadline.

**A second fix.** An independent model noted that the run directory can be writable while the state directory is not. If the report's file cannot be updated, the relay now writes a run file for each source whose ticks the report lacks, also just before it exits for that error. While such a file stays, a source that has died is taken to run, which can cost the following rounds too.

**Still open.** The run directory is read-only too, as in the default layout, or is on a tmpfs that a reboot clears. The late source connects and so leaves no run file, and then both it and the relay end before the tally returns. In another execution that source never ran. The relay's next run finds the same files in both, and no other party has heard of the source. A source whose ID has a `/` can have no run file either; the shipped clients use no such ID.

**Cost of the remedy.** Discarding every unverified report that has no checkpoint would exclude each relay that [crashes in an outage of the tally](crash-while-awaiting-time.md), and would not find a source that [never connects](undeclared-daemon-is-missed.md). `source_count` covers both for a daemon.

**Test.** `TestFullDiskDoesNotHideEvidenceAgainstAnUnverifiedReport`, `TestRunFileStaysUntilItsEvidenceIsSaved`, `TestReportThatIsNoLongerWithheldOutlivesACrash`, `TestRunDirectoryKeepsALateSourceWhileTheDiskIsReadOnly`, `TestRelayRecordsALateSourceBeforeItExitsOnAReadOnlyDisk`; expected to fail: `TestLateSourceThatDiesWhileTheDiskIsReadOnly`.
