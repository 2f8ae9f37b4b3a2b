# A relay kept a round that the collectors had replaced by shorter ones

Found by an independent model, following up leads.

**How it showed.** It was `not_enrolled` in every round until the end of a descriptor that only it held.

**Cause.** Any overlap with a held round made it ignore a descriptor.

**Fix.** A round that has started, and that the relay neither counts under a held enrollment nor has sealed, yields to an overlapping descriptor.

**Cost.** None.

**Test.** `TestRoundThatWasReplacedDoesNotBlockItsSuccessors`, `TestCountingRoundIsNotReplacedByAnOverlap`.
