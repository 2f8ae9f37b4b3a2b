# Collectors that hold back the time delay a key's erasure

**Verdict: a [proven limit](../../docs/threat-model.md#proven-limits)**, checked by a model that did not write the proof. A keeper cannot tell a right clock among liars from a fast clock among honest collectors. The gain is the lead of the request, which `computeMaxKeyLead` caps at an honest tally's. The proof covers less for a network's first round: one round and an enroll window, where the code allows two rounds. That round is described while the operators watch, and the threat model states its bound.

Found by a model, while designing [the keeper's replication](../keeper-replication.md#time).

**How it showed.** If the other collectors stated too early a time, a keeper kept the key of a round without an outcome for one round past its true expiry, and for about six more per restart.

**Cause.** Erasure follows the agreed time. The uptime bounds it, but each run predicted that bound anew, from the time that the others stated.

**Fix.** `state/key-deadlines` holds the time that remains of each bound, with the boot's ID and raw clock, and no later run extends it. Within one boot the downtime counts too. The file is renewed every 10 minutes, so a reboot loses at most those and its own duration.

The bound at first had a margin of one round, and allowed a key to be created four rounds ahead. A model that checked the argument for a limit found both to be choices. The margin is now 1,000 ppm of the key's life plus 1 s, and the life counts at most the lead with which an honest tally asks: one round and half an enroll window, or two rounds for a network's first. With daily rounds, collectors that stop the time after the key's creation gain 4 minutes instead of a day. A node whose start fails applies the same file.

**Tried or rejected.** Refusing an early request gives the same bound as shortening that key's life, but adds a way to lose a round. Deducting the raw time of a new boot would erase the keys of a node that moves to a machine which has long been running.

**Limit.** Collectors that understate the time from before the key's creation gain up to that lead. Take one execution in which they do so and the keeper's clock is right, and one in which they are honest and its clock is that far ahead. It has the same wall, raw and remote readings in both, and in the second an earlier erasure would let one wrong clock cost the round.
The same two executions apply to the time for which the machine is off, and to a node that cannot read the file: it has the readings of one that boots with a wrong clock among honest collectors.

**Cost.** One small write per round, and one per 10 minutes.

**Test.** `TestRestartsDoNotExtendTheLifeOfAKey`, `TestRunningTimeBeforeARebootCountsTowardsTheDeadline`, `TestRawClockOfAnotherBootCostsNoKey`, `TestKeyIsErasedAlthoughPeersStopTheClock`, `TestEarlyRequestGainsAKeyNoLifetime`, `TestFailedStartErasesNoKeyThatTheOtherCollectorsFindValid`.
