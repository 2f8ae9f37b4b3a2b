# A node of a five-node tally sent over 400 requests in a second

Found by the simulation, with the seeds 3400242 (five nodes, node absences), 10005280 and 5000890.

**How it showed.** A node that resumed from a pause polled its siblings about 280 times in 0.2 s. Another, catching up with five open rounds, sent 200 register requests beside its other work.

**Cause.** The first read the requests of more former runs of a sibling than it remembers claims for. Each check of a waiting request added its claim again, which evicted another and asked for a new poll.
The second had a whole second's burst of the pacer on top of its steady rate. The third seed predates the pacer.

**Fix.** Only an arriving request adds a claim. The pacer's burst is half a second.

**Wrong guess.** All three seeds pass on later code without either change, because their schedules have changed. The first two were therefore checked on the commit on which they fail.

**A fourth case.** Seed 85 of `TestTallyAmnesiaGivesNoSecondMaskedSum` wiped all four nodes of a tally with six open rounds. In one second, one node sent 176 register requests, 69 batches of parts, and 84 polls of siblings that were joining, which it repeated after 50 ms.
Those polls are now 0.5 s apart. On the commit on which the seed fails, that leaves 382 requests. The rest is a finite burst: pacing registers of three nodes would delay every join.

**A fifth case.** After a restore (seed 438580 of `restores`), two rounds awaited consents at once. Each polled four siblings on a schedule of its own, which made 226 requests in a second.
The rounds of a node now share 100 requests per second. A token bucket like the pacer was not used, because a stuck round could drain it before a new one.

**The rest of the kind.** After a restore of every collector (seeds 648807, and 698187 of `restores`), the tally repeated each round's request to each keeper every 25 to 50 ms, and each refusal went on to two more nodes. Both seeds later passed by chance, because other changes had moved their schedules, and the second then failed again with 408 calls.
The failure of a call to a replicated collector now returns 10 ms later for each node that has failed another running call, and at most 700 ms later. A single failure returns at once. The two seeds have 168 and 307 calls in place of 287 and 408, and `TestRetriesOfManyCallersShareOneRate` had 720 per second before.

**Cost.** After a start, a node of five or more joins its registers up to 0.5 s later, and a sibling's join shows up to 0.5 s later. Three nodes poll for consents every 20 ms at first, instead of 5.

**Test.** `TestRoundsThatAwaitConsentsShareOneRequestRate` (270 requests per second before), `TestRequestsOfManyFormerRunsCauseOnePoll`, `TestJoiningNodesArePolledAtABoundedRate`, and the simulation's limit on calls.
