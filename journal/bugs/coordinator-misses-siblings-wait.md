# The coordinator closed a round while a seal waited at another node

**Found by** an independent model, testing the rule that a seal which waits for a keeper moves the deadline.

**Symptom.** A keeper hung shortly before the deadline, and a relay sent its seal to node 1. The relay was excluded. At node 0 it was included.

**Cause.** The coordinator learns of the other nodes' delays and outages from polls, once per sync interval. As shipped that hid up to a minute.

**Fix.** It also polls them at the deadline. That answer needs no write, so it normally precedes the scan after which the shards close. The closing does not wait for it, because a hung node would then delay every result.

**Cost.** One poll per sibling and deadline.

**Test.** `TestCoordinatorLearnsOfASiblingsWaitAtTheDeadline`.
