# A reset could widen the limits of a followed roster

**Found by** reading, during [the fix of the baseline](restore-returns-to-old-baseline.md).

**Symptom.** A backup has 12 approved relays. A person then approves 11, and the collector follows a roster that adds the twelfth again. With `max_added_fraction = 0.25`, a signed roster of 15 waits for a person: it adds 4 relays, and 2 are allowed. The restored collector follows it.

**Cause.** The person's approval is lost. After the [reset](../reset-after-lost-nodes.md), the limits count from the backup's baseline and from the roster in use, and neither shows the removal.

**Fix.** After a reset the collector follows nothing until `kalcount approve` of a roster. That replaces the second set of limits, and the comparison of a roster's date with the reset's. An edit of `roster.csv` does not end the wait, since its date can be that of an old copy.

**Cost.** After each reset the network keeps its roster until that command, which `status` names.

**Test.** `TestResetKeepsTheLimitsOfAFollowedRoster`, which was expected to fail.

Three tests of following after a restore were adapted. Another model planted a wait that never begins, and one that never ends, and all three failed for both. They then missed a merge that marks no entry. `TestSiblingDoesNotFollowARosterThatARestoreHasDropped` catches that again, with a backup that lacks the roster, as another model has confirmed by planting it.
