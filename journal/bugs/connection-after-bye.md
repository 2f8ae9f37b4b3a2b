# After `bye`, a connection was neither answered nor counted

Found by an independent model, testing relays.

**How it showed.** A second `hello` got no answer, and 1,000 idle connections used up the relay's descriptors.

**Cause.** `bye` ended the session and left its socket open.

**Fix.** The session returns to its state before a hello: it accepts one, and is the first to be closed at the limit.

**Cost.** None.

**Test.** `TestConnectionAfterByeTakesAHelloAndCountsTowardTheLimit`.
