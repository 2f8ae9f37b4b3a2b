# `Close` returned nil after `Abort` or a failed `Close`

Found by an independent model, as a lead from reading the client.

**How it showed.** With no unacknowledged event, a deferred second `Close` reported success, although the relay had got no goodbye and gave up the round.

**Cause.** `Close` derived `ErrNoBye` from the streams that were left, and the first stop had dropped them.

**Fix.** The client keeps that error.

**Cost.** None.

**Test.** `TestCloseFailsAfterAStopWithoutABye`.
