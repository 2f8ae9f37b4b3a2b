# A copy that had missed a round forgot that at a restart

**Found by** the model that fixed [restored copies](restored-copy-is-never-disputed.md), by reading.

**Symptom.** In a unit test: a copy is cut off from before a round's description, restarts after its end, and reaches the tally before the deadline. It sent no conflict notice, so the original was included without its events. So did a copy that had the descriptor, and crashed before the keepers had answered its enrollment.

**Cause.** Its first run had received and dropped the round's frames. Only that run's memory had its start and its oldest heartbeat.

**Fix.** The relay's schedule file has the span in which a source has run unknown to the collectors (`relay/unfenced.go`). The next run sends a notice for each open round that it does not hold and that overlaps the span. The relay removes the span once it has had a status, each round with a source has its enrollment or conflict, and each notice has its answer.

- The span has two uptimes and the wall clock's lead, which follow from the times of heartbeats. A relay without sources counts as a source itself.
- Its stored end is ahead of the latest heartbeat, by 2 s at first and by up to 20 minutes later. So it covers a crash without a write per frame.
- No date is compared, because a copy that is cut off may have any clock. A span from an earlier boot lasts until the present run's start.

**The same mistake elsewhere.** A copy that was suspended from within the round until after its end seemed, by its uptime, to have started after that end. What the wall clock has gained since now counts as elapsed time. So a relay that has lost its stored report, and whose clock is stepped forward in the closing, disputes that report. One more case in each of the first and the last test below fails without this.

An independent model then found two more with real processes:

- A copy that was paused with both clocks sent no notice. A date from over 2 s before the end now suffices too. So a relay that has lost its stored report also disputes it if its clock is behind by more than the time since the end.
- A copy whose daemon had stopped, and that reached the tally within the round, got the descriptor and never enrolled. Nor did one that had the descriptor and crashed with its daemon. A span that overlaps a held round now counts as a source of it (`TestCopyEnrollsForFramesThatPrecedeTheDescriptor`, `TestCrashedCopyEnrollsForAnEndedRoundOfItsSchedule`).

**Not chosen.**

- The checkpoint, which the first idea named, is missing after a crash.
- A span without an end needs only two writes. But a disk image from before a relay's first round would then dispute each later round at whose closing it is restored.

**A limit.** A relay that is reverted, after its report, to a disk image with a span of that round disputes its own report. In one execution the image's run has crashed, and another machine has reported without its frames. In the other it has gone on, and reported. The restored run and the collectors have the same state in both, and the first total would be wrong.

**Cost.** Two writes at each start, and one in 10 minutes while a relay with a source has no round. A relay that stops with a span, and returns only during a later round's closing after a reboot, is named `conflict` in it. The write does not delay receipts, so a crash before the first one has ended, or a disk that refuses it, loses the span.

**Tests.** Eight cases of `TestRestartedCopyFencesTheReportOfAMissedRound` fail without the fix. Its other cases and `TestRunThatHasLostItsReportSendsNoNotice` have the other side.

One case of `TestRunThatHasMissedARoundFencesItsReport` expected no notice from exactly this crashed copy. Its new run now has an empty disk. Another model planted the fault that the case had caught, a notice from every run with a heartbeat: it and `TestRunThatHasLostItsReportSendsNoNotice` fail.
