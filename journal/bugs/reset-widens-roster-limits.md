# Open: a reset can widen the limits of a followed roster

**Found by** reading, during [the fix of the baseline](restore-returns-to-old-baseline.md).

**Symptom.** A backup has 12 approved relays. A person then approves 11, and the collector follows a roster that adds the twelfth again. With `max_added_fraction = 0.25`, a signed roster of 15 waits for a person: it adds 4 relays, and 2 are allowed. The restored collector follows it.

**Cause.** The person's approval is lost. After the [reset](../reset-after-lost-nodes.md), the limits count from the backup's baseline and from the roster in use, and neither shows the removal.

**Rule that would fix it** (not built). Follow nothing from a reset until a person approves. That stops the roster's updates for the whole network after each reset.

**Workaround.** Create a backup after each approval.

**Test.** `TestResetKeepsTheLimitsOfAFollowedRoster`, expected to fail.
