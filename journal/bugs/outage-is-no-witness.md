# After old disks, a published round was listed as not run or aborted

**Found by** an independent model, reviewing the documented limits.

**Symptom.** If every collector had lost a round, half of them by a disk image, it was `not_run`. If most keepers' images had it open, it was `aborted`, even while a stopped tally had the result.

**Cause.** Once every collector had answered, a disk counted as a witness of the time in which its node was stopped. We had [called that a limit](old-disks-deny-round.md), because an outage looks the same. But `unknown` is true of both.

**Fix.** Only a running process is a witness. A keeper that has started since a round's end marks its abort vote as unwitnessed, unless another collector has run since then and lacks the certificate. A round with only such votes is `unknown`, and still adopts a result.

**Not chosen.** Letting one running collector witness a gap would keep `not_run` more often, but the others could have run a successor without it. Using the cause `state_lost` would tell readers that a keeper which was only stopped had lost its state.

Disks that precede the network's first round were [a further case](network-looks-new.md).

**Cost.** Rounds that an outage of half of the collectors has cost are `unknown` instead of `not_run`, and a round that an outage of all has cost is `unknown` instead of `aborted`. Both keep their reasons.

**Tests.** `TestRoundIsUnknownIfEveryCollectorHasADiskThatPrecedesIt`, `TestAbortAfterARestartDeniesAResultOnlyWithAWitness`, `TestKeepersWithOldDisksListNoPublishedRoundAsAborted`, and for the cost `TestOutageOfEachCollectorInTurnIsNoUnknownPeriod`.
