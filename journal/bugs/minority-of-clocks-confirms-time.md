# One node could cast its collector's vote on the time

**Found by** an independent model, testing the core.

**Symptom.** One site had a node of each collector, and a wrong time source. After failed polls of the other nodes, a keeper with a right clock erased all its keys. A tally node confirmed the wrong time to the site's relays, which were included with another period's counts.

**Cause.** A collector voted with whichever nodes had answered, once the polls of the rest had failed. Any three of up to 16 nodes sufficed too.

**Fix.** A replicated collector votes only if a majority of its nodes have samples, and the others could move its median by at most 0.5 s, or by 2 s once they have failed. A node that reaches no other collector still follows its own.

**Wrong guess.** A majority of answers is not enough. Of two nodes that disagree, the median is the time closest to the observer's own, so a wrong observer confirmed itself.

**Cost.** A collector with one node down and another over 2 s off has no vote. The time then needs two other collectors that agree.

**Tests.** `TestMinorityOfEachCollectorCannotConfirmATime`.
