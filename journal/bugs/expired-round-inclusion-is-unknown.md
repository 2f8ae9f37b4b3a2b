# Open: a relay without a status from the result until the expiry goes by its confirmation

**Found by** the model that fixed [the same answer before the expiry](excluded-relay-revokes-nothing.md), in a unit test.

**How it shows.** The tally takes a report, and the relay gets no answer until the round's expiry. It revokes the round, although the result has its events. By the code, a relay that a restored tally excludes in such an outage revokes nothing.

**Cause.** The relay drops a round at its expiry, with or without its outcome, and the tally names the included enrollment only until then.

**Remedies.** None has been tried. The relay could keep asking about dropped rounds. The tally would then need another bound on the results that requests make it read.

**Cost.** None, since no fix is in place.

**Test.** `TestRelayThatIsCutOffUntilTheExpiryRevokesNoIncludedRound`, expected to fail.
