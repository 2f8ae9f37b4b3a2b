# An approval on a restored machine whose clock was behind revived a withdrawn roster

**Found by** an independent model, testing [the reset](../reset-after-lost-nodes.md).

**Symptom.** With the clock 10 minutes behind, the operator restored a keeper and repeated a withdrawal. The node then followed the withdrawn roster.

**Cause.** The approval replaced the reset's date, which was right, by the machine's time as the cutoff of signed rosters.

**Fix.** The first approval after a reset is dated no earlier than that reset. So is a later one, as far as the other nodes' clocks confirm that date.

**Cost.** After a reset that is dated ahead, signed rosters are refused until that date or a second approval.

**Test.** `TestRestoreWithAClockThatIsBehindFollowsNoEarlierRoster`.
