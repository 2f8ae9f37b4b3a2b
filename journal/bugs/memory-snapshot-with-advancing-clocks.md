# A revert to a memory snapshot lost events within max_source_gap

**Found by** an independent model, reading the journal.

**Symptom.** The relay and its daemon had the state of second 20 at second 30, and the report lacked 10 s. With the shipped schedule, 11 minutes could be missing, or 14 if the relay was cut off, with every confirmed batch of that time.

**Cause.** To the reverted machine, a revert is a stall if its clocks advance, and a suspension if they are reverted too. Both counted only against `max_source_gap`, as if no event had occurred in them. The known issue named only the first.

**Fix.** A stall or suspension of the machine of over 5 s costs the round (`coverage/revert.go`).

- A stall is uptime in which the relay has not run and a source has written no heartbeat. If either has run, the machine was not reverted, so a paused relay and a stalled daemon stay included.
- A suspension is what the uptime of the tally's node gains on the relay's. The collectors' time would not do, because its step would exclude every relay. Each answer therefore states the node's raw uptime.
- A measurement whose `max_source_gap` is the whole round accepts any loss, and is exempt. The benchmarks and the emulated machine of the packaging check set that, because a loaded host stalls all their relays at once.

**A wrong guess.** I expected a relay to return to its preferred node before its report, and so compared only two answers of one node. In 3 of 16 simulated schedules the revert broke the connection, and the relay reported at another node. A node's first answer is now compared by the collectors' time, unless the previous reading may have been stale.

**A regression**, found by an independent model: a machine that was suspended while its daemon and relay were stopped, as the manual advises, was excluded too. The comparison now begins anew after a stop at which no source was running. The relay must have had each last heartbeat by then, so a log's follower must stop before it. Exempting every stop would spare that, and miss the revert of a daemon beside a stopped relay. The same model showed that a boot with only stale readings took the right time of a restarted tally for a suspension. The time is now compared only in a boot that has had a sustained one. Requiring only recent votes failed, since the first answers after a pause have those. It also saw every relay excluded when all collectors restarted with clocks 7 s ahead. After a node's restart, the relay's wall clock must now have gained as much.

**Cost.**

- A machine that is paused or suspended for over 5 s loses its round, where it could have 14 minutes. So does a relay without sources that is stopped by a signal, or whose stop waits that long for a stalled disk, and a relay that is down while its daemon stalls.
- A suspension costs each round since the tally's last answer, which as shipped is 216 s old.
- If the collectors' time steps forward by over 5 s while a relay turns to another running node of the tally, that relay is excluded. Such a step takes wrong clocks at most collectors.
- Up to 30 bytes in each of the tally's answers.

Rounds with a `max_source_gap` of up to 4 s, which is the default for up to 400 s, had a lower limit already.

**Not chosen.**

- More sequence numbers. A witness cannot see a machine that is cut off, and one number in 5 s would be 1,300 requests a second.
- The kernel's accounts, to tell an overloaded or signalled process from a paused machine. The kernel counts a jump of its clock as idle time, or as a wait for the processor.
- Withholding each batch's outcome for 6 s, so that no revert could lose a confirmed one. Each `send` would take that long, and a sender is reverted with its machine.

## The limit

A revert of a machine by up to 6 s is not noticed. In one execution the machine is cut off, counts for a time, and is reverted. In the other it stalls for as long. Every party ends in the same state, and every healthy machine stalls for some time, so some bound must be tolerated. 5 s is a choice: a sixth second precedes the stall, between two heartbeats.

A [revert around a restart](revert-before-a-reboot.md) has further rules and limits, which replace the exemption of a stop above.

A [revert of the relay without its machine](reverted-relay-loses-batch-beside-log.md) has another witness.

**Tests.** `TestRevertWithAdvancingClocksCostsTheRound`, `TestRevertWithRevertedClocksCostsTheRound`, `TestRevertCostsTheRoundOfARelayWithoutSources` and the simulation's `TestRevertWithinTheAllowanceCostsTheRound` fail without the fix. `TestOutageThatCannotBeARevertKeepsTheRound` has the other side, and `TestRevertWithAdvancingClocksCountsAsAStall` the limit.

`TestTallyWitnessesARevertBeyondTheAllowance` now reverts only the relay, since the new rule would hide the sequence numbers' absence.

## The earlier fix: sequence numbers

The tally is a witness. While a relay counts, it sends a sequence number four times per `max_source_gap`, at most every 30 s, and once more with its reading of the time before the report. It raises the number only after a confirmation, so it cannot overtake the tally's while it is cut off. A node refuses a number below one that it has had, and the relay is then excluded as `conflict`. That takes two numbers from the lost execution, which three intervals contain. No pause can cause it.

At first a node kept the numbers in memory, so its restart or a failover hid the revert. Each node now saves its table within a sixth of the interval after a change, and takes the other nodes' tables from its polls of their progress.

The times follow from the relay's key and the schedule, and the content from the answers, so neither shows its load. The first version stopped when the relay gave up, which an independent model showed to reveal the time of a failed batch. The requests now go on.

**What the numbers miss.** A revert is missed if it goes back less than 90 s or three quarters of `max_source_gap`, or if the lost execution did not reach the tally. A node that fails loses what it has not yet saved or shared, which as shipped is at most a relay's latest number.

**Not chosen.**

- The *VM generation ID*: no interface was found by which Linux shows it to an unprivileged service, and no machine here could be reverted to test one.
- Storing the numbers in the shards' registers would cost a replicated write per request, and the relay's requests would depend on the shard's majority.

**Cost.** A new message of protocol 3. With the shipped schedule a relay sends one every 216 s, which is 30 a second from 6,500 relays. Rounds of up to 60 s have none. A tally node writes up to 3 bytes per relay every 36 s, and adds about as many to each answer to another node's poll. [Idle relays](../idle-relays.md) has the CPU time.

**Test.** `TestTallyWitnessesARevertBeyondTheAllowance`, `TestSequenceRequestsDoNotDependOnEvents`, `TestSequenceRequestsGoOnAfterTheRoundIsGivenUp`, `TestTallyRefusesASequenceNumberBelowAnEarlierOne`, `TestSequenceNumbersOutliveTheNodeThatHeardThem`.
