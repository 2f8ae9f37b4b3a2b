# A relay whose record of consents was corrupt consented a second time

Found by an independent model, testing [the separate file of consents](relay-clock-gives-second-consent.md), which caused it.

**How it showed.** One bit of an honest relay's `consents` flipped. It consented to the other set of a tally with an old disk, and with two colluding relays, two results differed by one relay's count.

**Cause.** A corrupt file was taken for an empty one, while the round came back from its intact report or checkpoint.

**Fix.** A run that finds the file corrupt gives no consent in the latest stored round that is sealed or has started, nor in any earlier one, and stores that. Taking the start, not the end, leaves a round's length for a clock that is behind.

**Not chosen.** Refusing every round up to the wall clock. A clock far ahead at that start would end the relay's consents for good.

**Cost.** That relay's consent in the running round and in those that are still open. It [gives those up](corrupt-consents-cost-round.md), unless it has a final report.

**Test.** `TestRelayWithCorruptConsentsGivesNoSecondConsent`.
