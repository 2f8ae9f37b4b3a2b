# A signal just before the exit made a batch count twice

**Found by** an independent model, testing the clients.

**Symptom.** `send FILE` got a signal at a random time, and was repeated unless it had exited with 0. About 4% of the SIGKILLs, and 1 of 1,480 SIGTERMs, gave a double count.

**Cause.** After its success it removed the saved ID, restored the signals' default actions, and cleaned up.

**Fix.** It exits directly after [the confirmation](../batch-confirmation.md), with its handlers in place. Only SIGKILL in those microseconds remains, which that entry explains.

**Cost.** None.

**Test.** `TestSignalAfterTheCommitLeavesTheStatus0`.
