# A crash in the enroll window cost the next round too; a power loss must

Found by an independent model, reproducing the known limits.

**How it showed.** A relay crashed after it had enrolled, restarted before the round's start, counted all of it, and was excluded as `conflict`.

**Cause.** Keepers hold the first chain, and the next run could not continue it.

**Fix.** The [stored chain](keepers-forget-chain.md) names the lock of the run that signed it: the boot ID, and the state directory's device and inode. A run that holds the same lock knows that the other has ended. If it also gets a status whose time precedes the round's start, that run ended before the start, and has acknowledged no event of the round. It then extends the chain.

A copy has another lock, and an old disk comes too late for that status, whatever its clock says. Two runs that inherit one chain fork it, and the keepers refuse one.

**Failed attempt.** The first version stored only chains that a majority had confirmed. An independent model showed a crash while one of two keepers held the enrollment. A chain that is signed before the start is now stored too, and serves only to be inherited.

**Not chosen.** A process ID with its start time looks ended from another PID namespace of the same boot.

**Cost.** A second write of that file per enrollment.

**Proven limit.** After a power loss, and outside Linux, the lock proves nothing. Take two executions:

1. The machine loses power after its enrollment, and boots again before the round's start.
2. An image of its disk from that moment boots elsewhere. The original runs on with its daemon's traffic, and is cut off from the tally until after the deadline.

The new run and the collectors get the same inputs in both, whatever the protocol asks of the original. In the second, a result that includes the relay lacks the original's events, and nothing flags it. So the relay must be excluded in both. That affects at most 8 of 6,500 relays a day, if all of the 3% that fail lose power, with an enroll window of one hour (computed).

A copy from before the enrollment [does give that wrong total](copy-reaches-tally-after-closing.md), because it looks like every healthy relay. A later point of no return only exchanges exclusions for more such totals.

**Failed attempt.** Inheriting without the lock was built. It keeps the round after a power loss, and gave 18 wrong totals in 400 simulated schedules of copies and moves.

**Wrong guesses.** Two reviews held that one more message separates the executions. In one design, a run claims its chain after the start. In the other, each keeper stores a mark at the start, allows a takeover only before it, and a run acknowledges only once a majority has ruled one out. Both only keep the original of execution 2 from *acknowledging*. Its traffic is still missing from a total that today excludes the relay. Both also hold back every batch's outcome and every daemon's clean exit during an outage at a round's start. Neither was built.

**Tests.** `TestUnconfirmedChainIsInherited`, `TestCrashInTheEnrollWindowKeepsTheNextRound`, `TestChainIsNotInheritedFromARunThatCanHaveAcknowledgedEvents`, `relay_crashes_in_the_enroll_window`, and `TestPowerLossInTheEnrollWindowEqualsACopyOfACutOffRelay` for the limit.
