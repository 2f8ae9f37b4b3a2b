# `roster sign` in place undid a concurrent edit

**Found by** an independent model, testing the operator's tools.

**How it showed.** In 17 of 40 tries, `roster remove` and `roster sign` on one file both exited 0, and the signed file still had the relay.

**Cause.** `sign` read the roster before it took the lock.

**Fix.** It takes the lock first, like the edits.

**Cost.** None.

**Test.** `TestSigningHoldsTheLockWhileItReadsItsInput`.
