# A relay with a corrupt record of consents reported in rounds in which it could not consent

**Found by** an independent model, testing [the fix for a second consent](corrupt-consents-give-second-consent.md), which caused it.

**How it showed.** A relay restarted with a corrupt `consents` and reported the running round. Too few relays ran for a quorum, so the tally needed the consent of every included one, and the round was lost.

**Cause.** The relay refused only its consent, and still enlarged the set that needed it.

**Fix.** A relay gives up each round in which it may have lost a consent, unless its report is final, since the tally may have that already.

**Cost.** That relay is excluded from the running round, as after a crash. A final report that it had not yet delivered is still sent, and counts like that of [a vanished relay](vanished-relays-cost-round.md).

**Tests.** `TestRelayWithCorruptConsentsReportsNoRoundInWhichItCannotConsent`, `TestRelayWithCorruptConsentsWithholdsAnUnverifiedReport`.
