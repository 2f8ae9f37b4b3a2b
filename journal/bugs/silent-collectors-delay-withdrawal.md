# Silent collectors made the withdrawal of a successor time out

**Found by** reading.

**Symptom.** Before a sibling drops a started successor, it asks that successor's collectors for a result. With seven silent ones that took 21 s, and the command failed after 20 s.

**Cause.** It asked them in turn, for 3 s each.

**Fix.** It asks all at once.

**Test.** `TestSiblingThatCopiesAWithdrawalWaitsOnceForAllSilentCollectors`.
