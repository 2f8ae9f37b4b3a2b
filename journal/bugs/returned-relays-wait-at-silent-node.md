# Relays that had returned without the round waited at a silent node

**Found by** an independent model, testing [the consent of such relays](returned-relays-cannot-consent.md).

**How it showed.** The quorum needed relays that had crashed before the round's end and returned after it. Their node of the tally was paused before the deadline, and the round expired with consents missing.

**Cause.** A relay [probes its node while a round is overdue](silent-node-withholds-consents.md), but knew only the rounds that it held.

**Fix.** A status also names each ended, open round that the relay does not hold. The relay estimates its deadline from the schedule of a later round, and probes as the others do.

**Cost.** Those probes. A relay that holds no later round still does not probe.

**Test.** `TestStatusNamesAnEndedRoundThatTheRelayDoesNotHold`, `TestRelayProbesItsNodeWhileARoundThatItDoesNotHoldIsOverdue`.
