# A revert to a memory snapshot lost events if the clocks advanced with it

**Verdict: open** beyond about 2 s, by a model that checked the argument for a limit. A machine that is cut off and reverted ends in the state of one that was paused, and so do its sources, which share it. Every healthy relay has stalls of 2 s, but a longer one could be excluded.

**Rule that would fix it** (not built). A stall of both the relay and its sources beyond 2 s, in which the uptime advances, costs the round. It would also exclude each relay whose machine is frozen or overloaded for seconds, which the manual promises to include. A confirmed batch that such a revert loses is the worst case.

**Fixed** for a relay without sources, which could lose the confirmed batches of any period. Its own stalls, beyond 2 s each, now count against `max_source_gap`. A stall that ends with SIGCONT was free at first, and [no longer is](stopped-snapshot-loses-batches.md). Test: `TestStallsOfARelayWithoutSourcesCountAgainstTheAllowance`.

**What remains.** A revert within the allowance cannot be told from a stall of that length (`TestRevertWithAdvancingClocksCountsAsAStall`). Nor can a revert to a snapshot of a stopped process be told from a longer stop. Both keep the round.

**Cost.** In batch mode, a frozen container or an overloaded machine now uses up the allowance, as a stalled daemon does.

**Not chosen.** Answering a batch only after a sequence number has reached the tally would show the batch's time, or delay it by 216 s. Refusing batches without a recent confirmation would fail them in every outage of the tally.

**Bounded** by [event protocol 2](../event-streams.md) for a relay with sources: the lost time counts as downtime, so at most `max_source_gap` plus 2 s per revert can be missing, and any batch of that time.

Found by an independent model, reading the journal.

**How it showed.** In a unit test only: the relay and its daemon have the state of second 20 at second 40, and the report lacks 20 s.

**Cause.** To the reverted machine, that is a pause. A revert that leaves any of the wall, monotonic and raw clocks behind was already caught, or within `max_source_gap`.

**Fix.** The tally is a witness. While a relay counts, it sends a sequence number four times per `max_source_gap`, at most every 30 s, and once more with its reading of the time before the report. It raises the number only after a confirmation, so it cannot overtake the tally's while it is cut off. A node refuses a number below one that it has had, and the relay is then excluded as `conflict`. That takes two numbers from the lost execution, which three intervals contain. No pause can cause it.

At first a node kept the numbers in memory, so its restart or a failover hid the revert. Each node now saves its table within a sixth of the interval after a change, and takes the other nodes' tables from its polls of their progress.

The times follow from the relay's key and the schedule, and the content from the answers, so neither shows its load. The first version stopped when the relay gave up, which an independent model showed to reveal the time of a failed batch. The requests now go on.

**What the numbers miss.** A revert is missed if it goes back less than 90 s or three quarters of `max_source_gap`, or if the lost execution did not reach the tally. A node that fails loses what it has not yet saved or shared, which as shipped is at most a relay's latest number. For a relay that was cut off there is no fix without the hypervisor. In one execution the machine is cut off, counts, and is reverted. In the other it is paused for as long. Every party ends in the same state.

**Not chosen.**

- The *VM generation ID*: no interface was found by which Linux shows it to an unprivileged service, and no machine here could be reverted to test one.
- Taking every pause for a gap would exclude the relays of a machine that is merely paused, or overloaded in short rounds.
- Storing the numbers in the shards' registers would cost a replicated write per request, and the relay's requests would depend on the shard's majority.

**Cost.** A new message of protocol 3. With the shipped schedule a relay sends one every 216 s, which is 30 a second from 6,500 relays. Rounds of up to 60 s have none. A tally node writes up to 3 bytes per relay every 36 s, and adds about as many to each answer to another node's poll. [Idle relays](../idle-relays.md) has the CPU time.

**Test.** `TestTallyWitnessesARevertBeyondTheAllowance`, `TestSequenceRequestsDoNotDependOnEvents`, `TestSequenceRequestsGoOnAfterTheRoundIsGivenUp`, `TestTallyRefusesASequenceNumberBelowAnEarlierOne`, `TestSequenceNumbersOutliveTheNodeThatHeardThem`; expected to fail: `TestRevertOfTenSecondsWithAdvancingClocks`.
