# Relays that returned without the round could not consent

**Found by** an independent model, testing the promises under load.

**How it showed.** A round expired with `consents: 1 missing`, although a quorum or all included relays were running. They had restarted without a saved report, or had been down across the round's end.

**Cause.** A relay consented only in the rounds that it held, and the tally showed a commitment only for those. A relay takes no round after its end, and after a crash it restores an ended one only from its report's file.

**Fix.** The tally's status also has each commitment of a round that the request omits. The relay stores its consent as usual, and lists that round without a descriptor while the tally asks. No message has a new field.

Holding the round had also kept a relay with an empty disk from consenting again. So the file `consents` now names the first round that the relay has held with it before that round's end, and the relay consents in no earlier round that it does not hold.

**Not chosen.** Taking the ended round's descriptor, which would involve the round in the sources' acknowledgments.
Consenting only in rounds that the disk has once held, which leaves out a relay that was down or had a full disk when the descriptor came.

**Cost.** One write in the life of a state directory. A relay that is reverted after its consent can now consent again with a disk of any age, and not only with one that holds the round: that disk equals the disk of a relay that was down.
The [threat model](../../docs/threat-model.md#privacy) already counts such a relay as a colluding one.
A relay with an empty disk [still cannot consent](vanished-relays-cost-round.md), nor can one that holds no round of a tally whose key has been replaced since.

**Tests.** `TestRelayConsentsOnceInARoundThatItDoesNotHold`, `TestTallyAsksForTheConsentOfARelayThatDoesNotHoldTheRound`, `TestRelayThatHasLostItsConsentsGivesNoneInAnEndedRound`, `TestSavedReportDoesNotReplaceMissingConsentsOfLaterRounds`.
