# Two concurrent `node add` commands both created node 1

Found by an independent model, testing the operator's tools.

**How it showed.** The keeper was not replicated.

**Cause.** The list of nodes was read and written without the lock.

**Fix.** Every command, and the node, changes installed files under one lock.

**Cost.** None.

**Test.** `TestOneOfConcurrentAdditionsSucceeds`.
