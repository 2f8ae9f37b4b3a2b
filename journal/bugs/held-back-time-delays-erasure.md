# Collectors that hold back the time delay a key's erasure

**Verdict: open**, by a model that checked the argument for a limit. The proof shows that some delay is unavoidable, but not five rounds. Once the key exists, the keeper's uptime shows that the others hold back the time, and the margin of a whole round is a choice. So is `MaxRoundsAhead` of 4, since an honest tally asks one round and half an enroll window ahead.

**Rule that would fix it** (not built). The deadline's margin is the oscillator's error and the agreed time's tolerance, and a keeper creates no key earlier than the schedule needs. What then remains is that lead and the duration of reboots.

Found by a model, while designing [the keeper's replication](../keeper-replication.md#time). Partly fixed.

**How it showed.** If the other collectors stated too early a time, a keeper kept the key of a round without an outcome for one round past its true expiry, and for about six more per restart.

**Cause.** Erasure follows the agreed time. The uptime bounds it, but each run predicted that bound anew, from the time that the others stated.

**Fix.** `state/key-deadlines` holds the time that remains of each bound, with the boot's ID and raw clock, and no later run extends it. Within one boot the downtime counts too. The file is renewed every 10 minutes, so a reboot loses at most those and its own duration.

**Tried or rejected.** Deducting the raw time of a new boot would erase the keys of a node that moves to a machine which has long been running. A smaller margin gains nothing against collectors that hold back the time from before the key's creation.

**Still open.** The first bound is one round after the expiry as the others predict it, and they can understate the time by up to four rounds when they ask for the key. Take one execution in which they do so and the keeper's clock is right, and one in which they are honest and its clock is that far ahead. It has the same wall, raw and remote readings in both, and in the second an earlier erasure would let one wrong clock cost the round.

A node whose start keeps failing has no running time, so only a sibling's clock or another collector's ends its keys. It has the same readings as one that boots with a wrong clock among honest collectors.

**Cost.** One small write per round, and one per 10 minutes.

**Test.** `TestRestartsDoNotExtendTheLifeOfAKey`, `TestRunningTimeBeforeARebootCountsTowardsTheDeadline`, `TestRawClockOfAnotherBootCostsNoKey`; expected to fail: `TestKeyIsErasedAtItsTrueExpiryAlthoughPeersStopTheClock`.
