# A relay that receives nothing after a round's end sends no report

**Verdict: it [breaks no promise](limits-that-break-no-promise.md).** A report needs a handshake and an upload grant, so a relay that receives nothing is cut off, and the brief has it excluded and named. A further model has checked this verdict. It also holds for a proxy that drops only the answers, since the manual requires the grant and the collectors' time before a report.

It is no proven limit, by a model that checked the argument. That proves too much: an unknown source can also deliver after the last message of a verified report, and that relay is included. The other two rows show faults of one attempt, and not of every rule.

**Rule that would fix it** (not built). The relay sends an unverified report under a fresh layer, and the tally bounds its cuts by the time of arrival. Without an answer, that report could not be uploaded.

Found by an independent model, reproducing the known limits.

**How it showed.** A proxy passes its requests and drops the answers, from the round's end until the deadline. Its counts are complete, and it is excluded as `no_report`.

**Cause.** A relay reports only after a reading of the collectors' time, since its machine may have been reverted to a memory snapshot.

**Failed attempt.** The tally decided instead. An unverified report went out with the request for the time, the relay's own time, its spare allowance and its [sequence number](memory-snapshot-with-advancing-clocks.md). With real processes, that included the relay with its exact count. It also gave three wrong outcomes in unit tests:

| Execution | Today | With the attempt |
|---|---|---|
| A late source delivers 7 events after the report has left, and the relay is cut off by then | Excluded | Included with 60 of 67 |
| The clock is 3 s ahead and the request takes 4 s, at a limit of 2 s | Excluded | Included: one message cannot tell a lead from a delay |
| A reverted relay gets no answer | Sends nothing | Sends a second vector under the first one's masks |

**Two executions.** In both, the relay receives nothing from the round's end on, and the last of its messages that arrives leaves at a time T. In the first it is healthy. In the second, a source that was unknown delivers events of the round just after T. Every collector has the same inputs in both, so whatever includes the first publishes the second without those events. Today a report waits for an answer, and [is withdrawn](unverified-report-ignores-loss.md) in the second.

**Cost of the remedy.** That wrong total. It would help only on a connection that is already open, and whose TCP acknowledgments still arrive. In a real one-way outage they do not, and no handshake completes.

**Test.** `TestRelayWithoutAnswersSendsNoReportThatALateSourceRefutes`, `TestSlowReadingOfTheTimeIsRepeated` and `TestRevertedRelayWithoutAnswersSendsNoVector` are the three rows. `TestRelayThatReceivesNothingAfterTheEndReportsOnlyAfterAnAnswer` asserts the outcome.
