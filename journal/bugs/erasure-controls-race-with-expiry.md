# The positive controls of the erasure tests raced with the round's expiry

**Found by** a model, on overloaded cores. Nine busy loops on the tests' three cores repeat it.

**Symptom.** `TestSingleNodeAfterExpiry` and `TestReplicatedKeeperAfterVoteWithOfflineNodes` did not find the secrets that a keeper must still have.

**Cause.** The tests. Reading and searching every process took longer than their `publish_timeout` of 30 s or 2 minutes, and the keepers had rightly erased the key by then. A source's connection also had one deadline for the whole test.

**Fix.** A test that needs no expiry has 10 minutes, and says so if they pass. A test of the expiry checks after each capture for a control that the round is still open. If not, that attempt is void, and the next has twice the time.
No search for a secret that must be absent is repeated after a failure.

**Wrong guess.** That alone left the second test failing under the same load. A keeper also unloads the key of a round that 16 later ones have followed, which takes about 90 s.

**Failed attempt.** The tests of keepers lengthened the later rounds to 10 minutes. A new duration applies only from a multiple of it, so that depended on the time of day, and the test failed again on overloaded cores.
An attempt whose control fails that late is now void too, and the next has rounds twice as long.

**Not chosen.** Stepping the keeper's clock would end the wait at will, but tests the erasure after a step, and not that by a timer. Pausing the keepers during the controls would hide their registers.

**Cost.** None on an idle machine.

**Check.** Another model made the keepers erase nothing. Both tests of the expiry failed, and neither skipped its attempt.

**Check.** A model that did not write the change planted these faults in the tests that now have 10 minutes. Each test failed in its search for the secret, or in its wait for the erasure.

| Planted fault | Tests that fail |
|---|---|
| A key's worker outlives the erasure; a key is erased only at the expiry | `TestKeeperAfterVoteAndTallyDisk`, `TestReplicatedKeeperAfterVoteWithOfflineNodes`, `TestSingleBallotAndTopUpAreUnreadable`, `TestKeeperAfterAbort` |
| A key file is unlinked without being overwritten | The same, apart from the third, which did not run |
| A relay collects no garbage | `TestRelayKeepsNoCopyOfACausePerRejectedLine` |
| A relay keeps the lines that it has counted | `TestRelay` |
