# Relays blamed their own clock for a step of the collectors' time

Found by an independent model, testing the core.

**How it showed.** Every relay logged "this machine's clock was wrong".

**Cause.** A reading shows only a difference, and the text named one side.

**Fix.** The reason names the difference, and the advice both sides.

**Cost.** None.

**Test.** `TestClockReasonLeavesOpenWhoseClockIsWrong`.
