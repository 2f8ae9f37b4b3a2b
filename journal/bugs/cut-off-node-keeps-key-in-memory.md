# A keeper's node that missed the vote kept the whole key in memory

**Verdict: open**, by a model that checked the argument for a limit. The proof omits a node that is cut off and runs, which could erase its key before the others vote. For a paused node it shows that memory outlives the vote, but not that this memory must have the whole key.

**A second check** found no proof either. A keeper of one node that is paused must keep its key, since it may resume in time. A keeper of three need not: [a design exists](#what-would-end-it), and is not built because of its cost.

Found by a model, while designing [the keeper's replication](../keeper-replication.md#where-the-key-is). Partly fixed.

**How it showed.** A node that was cut off over its keeper's vote kept the round key in its worker until it learned of the outcome, or until the expiry, 20 hours later.

**Cause.** Every node rebuilds the key to recover seeds in advance, and only a ballot, an outcome or the expiry ended its worker.

**Fix.** A node that no sibling has answered for a poll interval plus 10 s ends its workers and keeps its shares. It can sign nothing alone, and rebuilds the key from the first sibling that answers.

That rule runs in the node's steps, so a node whose disk had stalled, or whose process was stopped without its workers, still kept the key until it went on. A worker therefore has a lease, which each request and the node's steps renew, and exits after two poll intervals without either, at least 30 s.

No vote precedes the round's end, so both leases now end at most 30 s after it or after their renewal, whatever the schedule. With daily rounds that was 10 minutes.

**Failed attempt.** With [this patch](../experiments/vote-awaits-lease.patch), two nodes sign their vote only once the third has erased the key too, or a lease has passed. The key then no longer outlives the vote at a running node, but only because the vote is later:

| The third node is cut off at the deadline | Today | With the patch |
|---|---|---|
| Time until the vote | 0 s | 30 s |
| Time for which it keeps the key, if it runs | 15 s | 15 s |
| The same if it is paused | All 45 s of the test | The same |
| Of 20 simulated schedules with a faulty minority of nodes, those that lose a round which they must publish | None | 4 |

**Which promise it breaks.** None of the brief's. One keeper's key gives no count without every other collector, nothing of it is on one disk, and a restart ends it, which is the leak that the brief names. The 30 s are within our own invariant 8. A paused machine exceeds that invariant, so that part stays open.

**Still open.** The key stays for up to 30 s, and for as long as the workers are paused too. A copy of its memory or of two key directories also outlives the vote. Take one execution in which the third machine is paused and one in which it is destroyed. The other two get the same messages in both, and must vote in the second, while in the first no instruction runs that could change its memory. Rebuilding the key only for each request would shorten the exposure, but the recovered seeds reveal as much. Threshold decapsulation would avoid the whole key, but Go has none for ML-KEM.

**What it gives an attacker.** The key is of use only with the masked reports, so the attacker has had the tally during the round. That tally could withhold its proposal until it seizes the node, whose memory is then the same, and which must then have its key. So before the expiry the open part adds nothing, and after it a paused machine is a snapshot of memory. A node that can reach any collector erases the key when it sees the vote (`TestIsolatedNodeErasesTheKeyWhenItLearnsOfTheVote`).

**Cost.** After such a cut, stall or stop, the node recovers its seeds again, as after a restart. One message per worker and quarter of a lease.

**Test.** `TestIsolatedNodeKeepsOnlyItsShareAndVotesAfterItsReturn`, `TestWorkerEndsWithItsLease`, `TestRunningKeeperHoldsAShortLeaseAtAllTimes`; expected to fail: `TestPausedNodeHasNoKeyInMemoryAfterTheVote`.

## What would end it

A machine can be paused at any instruction. So no node may ever be able to compute a relay's whole mask for its keeper, and no rule of timing or erasure suffices. The tally has the encapsulations and the reports, whether or not the keeper votes.
A paused machine thus gives what a copy of its memory gives at that moment, which the threat model already counts as the loss of that keeper. Only the first option was built:

| Option | Ends it | Cost |
|---|---|---|
| The vote waits for an absent node's lease | No: the key lives as long, and a dishonest tally can delay the vote anyway | Up to 30 s per result after a node's failure |
| Only one node loads the key, or each only for a request | No: that node can be the paused one | 1.5 s more for a vote that recovers 6,500 seeds |
| Threshold decapsulation | No: the node that combines the seeds has the masks | A round trip per part |
| Three keys per keeper, two at each node | For one paused node | 18 encapsulations instead of 6: 20.4 KB and three masks per keeper for each relay, and two decapsulations at each node |
| One ML-KEM key, and three X25519 keys under one ephemeral key | For one paused node, without a quantum computer | The bytes of today. Per keeper, two more exchanges and masks at the relay, and one more at each node |

Both designs that work also need two nodes for every tag, sum, audit share and top-up. Their keys are fixed by the descriptor, so they cannot be refreshed as shares are: [a replaced disk and an offline one](replaced-disk-gives-round-key.md) would give the round's masks again, unless the present sharing stayed beneath them. A replaced disk is more common than a seized, paused machine.

Both designs also change the descriptor and every enrollment, so neither fits a protocol that must stay as it is. They refute any proof of a limit, and the bug stays open.
