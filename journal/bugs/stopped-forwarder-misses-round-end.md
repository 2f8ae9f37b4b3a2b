# A forwarder that was stopped until after the report left its daemon's last events out

**Fixed** by [event protocol 2](../event-streams.md). A report needs the source's first heartbeat after the round's end. Test: `TestDowntimeCountsAgainstTheAllowance`. The rest of this entry describes event protocol 1.

**Found by** an independent model, testing the fixes to `send`.

**How it showed.** `send --continuous` ended with its first daemon 2.5 s before a round's end. A second daemon wrote to the FIFO from 1.5 s before the end, and the next `send` started after the relay's seal. The relay was included with 142 of 153 events. A follower of a required log did the same.

**Cause.** The next `send` declares its backlog, which costs every round whose report has not been sent. The relay seals a round a few seconds after its end, and takes the time since a goodbye for a gap.

**Two executions.** In one, the daemon has stopped with `send`, as at a reboot. In the other it has written since. The relay gets the same bytes until `send` returns, which may be after the report deadline, and it must report the first. This covers only a `send` that returns after the set is fixed. One that returns earlier tells the relay of the loss in time.

**Partial fix.** A declared loss withholds a report that this run has sealed and has not sent yet, as while it waits for a slow disk.

**Failed attempt.** For a report that was sent, the loss moved the round to `refused`, so that the relay sent a `ConflictNotice`. Against the mock tally it did, also after a restart. But that phase discards the report and its file, and the tally [subtracts a report](conflict-after-report.md) only when it gets it again. By the tally's code, the relay would stay included, flagged as having a copy, while its sources had been told that the round does not count. The change was dropped.

**Left to try.** Keep the report, send the notice from `reported`, and repeat the report when the status asks for it. That was not built. It needs tests with a real tally, since the same link must still give its consent, and a stored flag to outlive a restart. A follower also declares a loss when its log has only changed after the round's end, so exact reports would be retracted or disputed too.

**Not chosen.** Holding the report until `send` returns or the deadline nears would narrow the case. It was not tried: every relay that is down at a round's end would delay the result, and one that goes down with its daemon would lose its round.

**Cost.** The missing events are those of at most `max_source_gap`.

**Test.** `TestDeclaredLossWithholdsAReportThatWaitsForItsFile`. `TestForwarderThatIsStoppedUntilAfterTheReport` is expected to fail.
