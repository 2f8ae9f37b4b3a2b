# The `network` commands trusted the wall clock

Found by independent models, testing the operator's tools and the core.

**How it showed.** With a slow clock, they installed a successor over published rounds or dropped a started one. With a fast one, a successor a year ahead blocked every change.

**Cause.** The clock decided whether to ask the node, and no start was too late.

**Fix.** They always consult the node's rounds and results. An endorser refuses a start over 10,000 rounds ahead, and withdrawn or retired measurements no longer set the length of a round.

**Cost.** None.

**Test.** `TestEndorsementDoesNotTrustTheWallClock`, `TestResultProtectsItsGenerationFromAClockThatIsBehind`.
