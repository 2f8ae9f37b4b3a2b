# A copy without the round's descriptor sent no conflict notice

**Found by** an independent model, testing the core.

**Symptom.** A relay was restored from a backup while the original ran on, and reached the tally only between a round's end and its deadline. The original was included without the copy's 11 s of events, and without a flag.

**Cause.** A conflict notice followed only a refused enrollment. The tally sends no descriptor of an ended round, so the copy never enrolled.

**Fix.** A status already names each ended, open round that the relay does not hold, and now has its end. A run that began before that end sends a notice, if it has had a source (`relay/missedround.go`). Its predecessors stopped before the end, so they cannot have reported.

A run that starts after the end does the same if it gets a heartbeat from over 2 s before it, or a heartbeat 0 from before it, which a tester of this fix found missing. A sender drops the frames that a relay has received, so no earlier run has had those.

**Not chosen.** Sending the descriptors of ended rounds would load the link in a closing.

**Cost.** A relay that was only cut off sends a notice too, and [was named `conflict`](cut-off-relay-is-named-conflict.md). Sending the notice only for an enrolled relay would miss an original that enrolls late. A relay that loses its stored report while the round is open disputes that report if its follower restarts too, and so sends the log again. A copy without the descriptor that first reaches the tally after the result causes no late dispute.

**Tests.** `TestRunThatHasMissedARoundFencesItsReport` fails without the fix. `TestRunSendsNoNoticeForARoundThatItHasReported` has the other side.
