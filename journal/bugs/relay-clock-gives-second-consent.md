# A relay that started with its clock behind consented a second time

**Found by** an independent model, testing [the consent of relays without a report](second-proposal-from-concurrent-tally.md), which caused it.

**How it showed.** After a round's result, honest relays restarted with a clock before its end. They consented to the other set of a tally with an old disk, and two results differed by one relay's count.

**Cause.** A consent was kept only with its round. That relied on a relay never taking an ended round again, which its wall clock alone decided.

**Fix.** The file `consents` has the latest 256, whatever becomes of their rounds, and a relay shows only what it has stored there. Reports' files and checkpoints no longer have the consent.

**Rejected.** Requiring the collectors' time to have been before the end. Dishonest keepers can hold that time back.

**Cost.** One more state file, of at most 14 KB. An excluded relay needs a writable disk to consent, like an included one. A corrupt file [ends its consents in the open rounds](corrupt-consents-give-second-consent.md).

**Test.** `TestRelayThatTakesAnEndedRoundAgainGivesNoSecondConsent`.
