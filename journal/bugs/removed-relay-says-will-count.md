# A relay that a revision had removed from the roster said that the round would count

Found by an independent model, testing the operator's tools.

**How it showed.** After a pruned roster and a keeper's restore, the scheduled rounds got a revision without one relay. Its `status` still began with "will count".

**Cause.** The tally offers a revision only to the relays that it lists, and the relay's headline considered a refusal of its key only while it held no round.

**Fix.** A status marks each held round whose roster lacks the relay. The headline follows that mark, and a refusal of the key. The relay goes on counting, because the node may be behind.

**Cost.** One optional field of protocol 3.

**Test.** `TestRelayThatARevisionHasRemovedDoesNotExpectToCount`, `TestStatusMarksAHeldRoundWhoseRosterLacksThePeer`.
