# A restarting tally node beside a dead one delayed every result until the expiry

Found by an independent model, testing the tally under partitions and restarts.

**How it showed.** With one of five nodes dead and another restarting every few seconds, each result came half a grace period before its expiry, and some rounds were lost.

**Cause.** Every failure or return of a node moved the deadline. The limit on that applied only to one node, and only while no other was down.

**Fix.** While every shard has its majority, such events move the deadline at most twice, whatever their number.

**Cost.** A relay that fails to report in three grace periods with a working majority is excluded.

**Test.** `TestRestartingNodeBesideADeadOneMovesTheDeadlineOnlyTwice`.
