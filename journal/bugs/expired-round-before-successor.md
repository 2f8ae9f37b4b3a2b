# The last round before a successor never closed after its expiry

**Found by** an independent model, testing the core under faults.

**Symptom.** A keeper was down across that expiry. With every collector running again, a fully voted round stayed `unconfirmed`, and the keeper kept its sum.

**Cause.** A generation's collectors stopped being peers at the expiry, but a keeper must catch up with them before it releases or aborts.

**Fix.** They stay peers while one of their rounds has no outcome. After the expiry they no longer vote on the time or count as unreachable, because they may be gone for good.

**Cost.** A node keeps polling such collectors.

**Test.** `TestExpiredRoundCanStillCloseAfterItsGenerationHasEnded`.
