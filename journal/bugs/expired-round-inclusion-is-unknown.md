# A relay without a status from the result until the expiry went by its confirmation

**Found by** the model that fixed [the same answer before the expiry](excluded-relay-revokes-nothing.md), in a unit test.

**How it showed.** The tally took a report, and the relay got no answer until the round's expiry. It revoked the round, although the result had its events. A relay that the result excluded after a confirmation revoked nothing.
A relay also revoked an included round if the repetition of its report was refused, or if it crashed while the report's file was still unverified.

**Cause.** The relay dropped a round at its expiry, with or without its outcome, and the tally named the included enrollment only until then. `closeRound` read the result only in two phases.

**Fix.** The result decides for every round that has had a report. The relay keeps such a round until its first status after the expiry, and until then its revocation is provisional.
Both sides stop at the *inclusion cutoff*, which follows the expiry by the time from the round's start to the expiry. By then the round that was running at the expiry has expired too, without a report, so a running source's failure is true.

**Cost.** A cut-off relay keeps its masked report until the cutoff, and a tally node caches the included set for as long: 44 more hours as shipped.
A bye before that status still goes by the confirmation, because the relay has received the same messages whether or not it is included. So does a bye after a first status from a tally that has yet to fetch the result. A restart makes the revocation of a refused report final.

**Test.** `TestRelayThatIsCutOffUntilTheExpiryGoesByTheResult`, `TestResultOverridesARefusedOrUnverifiedPhase`, `TestRelayWithoutAStatusRevokesAnUnconfirmedRoundFromItsExpiry`, `TestStatusNamesTheIncludedEnrollmentUntilTheCutoff`.
