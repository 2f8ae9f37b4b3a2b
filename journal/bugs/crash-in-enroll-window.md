# A crash in the enroll window cost the next round too; a power loss still does

**Verdict: open**, by a model that checked the argument for a limit. One message separates the executions, and its stated cost is outdated. In event protocol 2, `received` frees a source's buffer before the `ack`, so an outage at a round's start would delay only acknowledgments and batches' outcomes.

**Rule that would fix it** (not built). A run claims its chain at a majority of keepers after the round's start, before its first acknowledgment. Any run may extend a chain that nobody has claimed. That costs one small request per relay and round.

**Why it is not built.** The claim must outlive the tally's disk, so each keeper stores it on two nodes: twice the keepers' durable requests, all in the first seconds of a round. An outage of the collectors at a start would also hold back every batch's outcome. The gain is at most 8 of 6,500 relays a day, if all of the 3% that fail lose power, with an enroll window of one hour (computed). Those are excluded and named.

Found by an independent model, reproducing the known limits.

**How it showed.** A relay crashed after it had enrolled, restarted before the round's start, counted all of it, and was excluded as `conflict`.

**Cause.** Keepers hold the first chain, and the next run could not continue it.

**Fix.** The [stored chain](keepers-forget-chain.md) names the lock of the run that signed it: the boot ID, and the state directory's device and inode. A run that holds the same lock knows that the other has ended. If it also gets a status whose time precedes the round's start, that run ended before the start, and has acknowledged no event of the round. It then extends the chain.

A copy has another lock, and an old disk comes too late for that status, whatever its clock says. Two runs that inherit one chain fork it, and the keepers refuse one.

**Failed attempt.** The first version stored only chains that a majority had confirmed. An independent model showed a crash while one of two keepers held the enrollment. A chain that is signed before the start is now stored too, and serves only to be inherited.

**Not chosen.** A process ID with its start time looks ended from another PID namespace of the same boot.

**Still open.** After a power loss, and outside Linux, the lock proves nothing. In one execution the machine has rebooted. In the other, a copy of its disk has booted elsewhere, and the original is cut off, goes on to acknowledge events and dies. The new run and the collectors get the same inputs in both.

Inheriting without the lock was built. It keeps the round after a power loss, and gave 18 wrong totals in 400 simulated schedules of copies and moves.

**Cost of the remedy.** The two executions differ only if every run speaks to the keepers once more after the start, before it acknowledges. An outage of the collectors at a round's start beyond the sources' `Retention` would then exclude every relay. Today it excludes none.

**Cost.** A second write of that file per enrollment.

**A cheaper design** (not built, and not tried). Each keeper stores one mark per round at its start, and lets another chain take over a relay's only before that mark. A takeover needs every keeper. A run acknowledges only once a majority has said, after the mark, that its chain was not taken over. One list per keeper, normally empty, answers all relays, so no relay needs a durable claim. An outage at a round's start would delay acknowledgments and outcomes, but not receipts. It changes the keepers' replicated chains, the tally's memory of them and the status.

**Test.** `TestUnconfirmedChainIsInherited`, `TestCrashInTheEnrollWindowKeepsTheNextRound`, `TestChainIsNotInheritedFromARunThatCanHaveAcknowledgedEvents`, `relay_crashes_in_the_enroll_window`; expected to fail: `TestPowerLossInTheEnrollWindow`.
