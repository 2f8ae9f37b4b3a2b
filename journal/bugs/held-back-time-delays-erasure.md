# Collectors that hold back the time delay a key's erasure

Recorded with [the keeper's replication](../keeper-replication.md#time). Still open.

**How it shows.** If the other collectors state too early a time, a keeper keeps the key of a round without an outcome for one round past its true expiry, and for about six more per restart.

**Cause.** Erasure follows the agreed time, and the uptime bounds it with a margin of one round.

**Why it is not fixed.** A keeper whose clock runs fast among honest collectors, and one whose clock is right among collectors that hold back the time, see the same readings. Erasing in the second case loses the round in the first. The margin only sets the size of that trade.
The further rounds per restart can be removed for restarts within one boot, by storing each deadline with the boot's ID and raw clock. That is not built.

**Test.** Expected to fail: `TestKeyIsErasedAtItsTrueExpiryAlthoughPeersStopTheClock`. `TestKeyIsErasedAlthoughPeersStopTheClock` checks the bound.
