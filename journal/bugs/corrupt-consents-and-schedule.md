# A relay with a corrupt record of consents and an early clock consented a second time

**Found by** a model, following an independent model's lead on [corrupt consents](corrupt-consents-give-second-consent.md).

**How it showed.** In a test, a relay consented again after it had started with a corrupt `consents` and a wall clock before the round's start.
With a corrupt schedule as well, it sufficed that its clock and the tally's time were before the round's end.

**Cause.** The relay judged which consents it might have lost by its stored rounds and its wall clock alone. It also forgot its 257th latest consent without a trace.

**Fix.** After a corrupt file the relay gives no consent until it has the collectors' time and a round that starts after this run's start, by the later of both clocks.
It then refuses every earlier round, whether it holds it or not. That round keeps a clock that is far ahead from ending its consents for good. A consent that leaves the record raises the same limit.

**Cost.** A relay that restarts again before it has reached the tally also loses the rounds that have started by then. With both clocks before the round's start, it still consents again, like one with an old disk.

**Tests.** `TestRelayWithCorruptConsentsAndAnEarlyClockGivesNoSecondConsent`, `TestRelayThatFindsCorruptConsentsWithItsClockFarAheadConsentsInLaterRounds`, `TestRelayGivesNoSecondConsentAfterTheFirstHasLeftItsRecord`.
