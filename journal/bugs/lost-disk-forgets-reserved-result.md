# Open: a node of the tally that loses its disk forgets the result that it has accepted

**Found by** a model, reviewing the fix for [a keeper that signs in two ways](keeper-signs-in-two-ways.md).

**Symptom.** In a test with three keepers, a dishonest one gives two nodes of the tally different releases. Node 0 stores its result with the acceptance of node 1, and is cut off. Node 1 returns with an empty disk, and accepts the other result of node 2. The tally then attests both. Their totals can differ, by what that keeper could also add to a single result.

**Cause.** A node accepts a digest without knowing that its disk is current.

**Not attempted.** A node could accept none for a round that was closing at its start, until both siblings have answered. An old disk looks like a restart, so one restart beside a failed node would then cost a round of honest keepers. A tally of one node has no sibling to ask.

**Test.** `TestReservationOfAResultSurvivesALostDisk` is expected to fail.
