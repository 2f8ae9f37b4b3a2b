# A relay's time

**Problem.** A relay checked its sources' cuts against readings of the collectors' time, but took about twenty other decisions by its wall clock. Independent models found 8 ways to a wrong total or a lost batch, and 11 to a needless exclusion. Under random clock faults and reboots, 11 of 3,540 relay-rounds were wrong.

**Decision.** `coverage.Moment` has an instant's corrected date, its lower bound, and its upper bound if the uptime has not stopped. Its fields are private and only the tracker creates one. The relay's rounds take `clock.now`, and the wall clock is left to timers and messages.

| Decision | Goes by | Why |
|---|---|---|
| A cut | The corrected date | It must work in an outage, and a lying tally may move it only by `max_source_gap`. |
| A commit, and the end of an inheritance | The lower bound | They cannot be undone. |
| A round's end, for batches, the seal and its adoption | The later of those two | Nothing may reopen a round. The report waits for a reading anyway. |
| Enrollment, and whether a round has started | The date, clamped to the bounds | An error costs no count. |
| Evidence of an unknown daemon | Both the date and the clamped date, unless the lower bound is past the round | After a suspension the date is right, and after a step the readings are. |

**Not chosen.**

- *Cutting by the readings alone* moves events after a suspension in an outage, and gives the tally control of the cuts.
- *Correcting fractions of a second* gains nothing, because producers write heartbeats at their own whole seconds.
- *Committing to the earlier round while the start is in doubt* needs no retry, but puts a job that runs at midnight in the previous day, and leaves the new one without its batch.
- *Excluding every batch relay from a round with an `interval`* was built, so that [an exclusion shows no event](../docs/threat-model.md). It also took idle and test relays out of all other statistics, and left networks of batch relays without a result. The rule now holds for [the types that a relay declares](bugs/interval-event-shows-in-exclusion.md).

**The checks.** The simulation excused every round that a clock step could reach. It now excuses only a clock that is wrong at a boundary. It also reboots batch relays, moves a relay with its directory to a machine with an uptime and a wrong clock, boots with a wrong clock after a power loss, compares a batch's round with the true time of its commit, and requires a cause for each dispute. That alone found nothing in 400 schedules of the old code, because a random fault nearly always touches a boundary of a short round. With two faults that stay inside a round, 200 schedules had 13 wrong totals and 9 other violations before the fix, and none after it. The simulation still has no undated source and no `interval`; the relay's own tests have those. The promise check likewise requires a relay whose only fault is a clock that is wrong inside the round. Its scenario `machines_reboot` gives each machine a new boot ID and uptime.

**Under random faults**, with the seal's layer and the rules for sustained readings and late cuts, two new seeds had no wrong total and no false dispute in 5,022 relay-rounds on real processes, half of them with an `interval`. The checker flagged one exclusion. That relay had booted just after the boundary with a clock that was 400 days behind for longer than `max_source_gap`, so the exclusion was right.

The same load ran again while the rules for [restarts](bugs/revert-before-a-reboot.md) and [copies](bugs/restarted-copy-sends-no-notice.md) changed, on 3 cores. No run had a wrong total or a false dispute.

| Commit | Setting | Relay-rounds | Unexplained exclusions |
|---|---|---|---|
| fe0e1901 | `max_source_gap` of 10 s instead of 6 s | 1,002 | 0 |
| 40a893f8 | | 2,520 | 18 |
| 0679cfb4 | With an `interval` | 1,800 | 1 |
| 5137cc8c | | 1,302 | 0 |

The 18 were in three consecutive rounds, and 16 of them were relays without a batch in the same round. That fits a stall of the shared disk, which was not measured; the later runs used a tmpfs. The one was an undated source that was over 0.5 s late at a boundary. Tests shared the cores in the first three runs. None of the 19 was replayed.

With [the check of cuts](bugs/boot-without-reading-moves-events.md), three new seeds ran on a tmpfs and on cores without other tests, 1,800 relay-rounds of them with an `interval`. They had no wrong total and no false dispute in 5,082 relay-rounds, and no burst like those 18. The checker flagged one exclusion: a clock that was 6.6 s behind at a boot jumped to 2.4 s ahead just before the boundary. The checker tolerates a move within `max_source_gap`, whereas the relay now refutes that cut. In a replay with a longer step, the old code moved 3 s of events, and the new code excluded the relay.
