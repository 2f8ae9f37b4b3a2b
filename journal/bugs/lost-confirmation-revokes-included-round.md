# An included relay whose confirmation was lost revoked the round

**Found by** an independent model, testing [the fix for a false revocation](included-relay-revokes-round.md).

**How it showed.** A relay was cut off from its report's arrival until the result. The result had its events, and `send --continuous` exited with 1.

**Cause.** The relay took a closed round without a confirmation for an exclusion.

**Fix.** The relay [goes by the result](excluded-relay-revokes-nothing.md). It also asks for the status after the rejection of an unconfirmed report, which the tally may have taken before.

**Cost.** One more request after such a rejection.

**Test.** `TestRelayRevokesARoundExactlyIfItsResultLacksTheReport`.
