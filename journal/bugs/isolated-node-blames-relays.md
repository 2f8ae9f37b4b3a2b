# A tally node that is cut off from its siblings makes them report too few relays

**Open.**

**Found by** an independent model, testing the tally's status under partitions.

**Symptom.** The siblings report `too_few_relays` although the relays run and poll the isolated node. `roster prune` [refuses in that state](tally-blames-relays-for-its-outage.md).

**Cause.** A node that no sibling reaches looks dead, and the relays of a dead node that poll nowhere else are gone.

**Failed attempt.** Reporting nothing while a node is unreachable let one dead node hide a real shortage.

**Next step, not attempted.** Ask the keepers whether that node answers their polls.

**Test.** `TestRelaysOfAnIsolatedNodeAreNotTooFew`, expected to fail.
