# An unconfirmed round kept its relays admitted for ever

Found by an independent model, reading the code. It was not shown on running processes.

**How it showed.** Long after such a round's expiry, the tally still accepted requests of a report's size from each relay of its roster, also from one that later rosters had removed.

**Cause.** The tally admitted the relays of every open round, and an unconfirmed round stays open.

**Fix.** A round admits its relays until one grace period after its expiry, by a confirmed time.

**Cost.** None.

**Test.** `TestUnconfirmedRoundDoesNotAdmitItsRelaysForEver`.
