# A request for one unreadable result stopped the collector

**Found by** an independent model, testing the collectors.

**Symptom.** One file of `state/results/` belonged to root. Each public request for that round made the keeper exit.

**Cause.** Only I/O errors counted as corruption, and any other failed read stops a node.

**Fix.** A result or summary without read permission counts as missing, and is fetched again. Other files still stop the node: after a run as root, it would otherwise replace its whole state by an empty one, where `chown` loses nothing.

**Test.** `TestResultWithoutReadPermissionIsFetchedAgain`.
