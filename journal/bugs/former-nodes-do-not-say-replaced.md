# The former nodes of a resumed keeper did not say that they were replaced

**Found by** an independent model, testing the operator's tools.

**Symptom.** A keeper of three nodes was resumed at new addresses. The former nodes returned, reported `round_key_lost` for every round, and advised keeping them running.

**Cause.** A replicated keeper adopts its own addresses only from its siblings, and the former nodes reached only each other.

**Fix.** A node reports `settings_invalid` if the other collectors have a later record that omits its address. It still adopts nothing from them, and keeps running, since a thief of one disk could otherwise stop the keeper.

**Cost.** None.

**Test.** `TestFormerNodesOfAResumedKeeperSayThatTheyAreReplaced`.
