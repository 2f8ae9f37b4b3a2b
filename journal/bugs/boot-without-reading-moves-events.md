# A boot without a timely reading moved events by the clock's error

**Found by** an independent model, testing [the wait for a boot's first reading](reboot-forgets-clock-error.md).

**Symptom.** A clock is 7 s ahead from a boot on, the tally answers after 8.5 s, and the relay restarts cleanly 5 s after the boot, across a boundary. It was included with 221 of 291 events, in 3 of 3 runs. The same happened without a stop if the first reading took over 10 s.

**Cause.** When the wait ends without a reading, the heartbeats cut the round by the uncorrected clock. The later reading showed the error, but only counted it against `max_source_gap`. [A suspension of a wrong clock](suspension-hides-slow-clock.md) has the same cause.

**Fix.** A heartbeat's correction is an assumption if no reading precedes it in its boot, or if the last one has shown a wrong clock that has since moved against the uptime. The readings after such a cut check it, up to the first prompt one and at most three. If they put the cut over 1.1 s before the boundary, or its frames that far after it, both rounds are lost. The verdict is the cut's existing `Rejection`, so no stored field or message is new.

**Not chosen.**

- *Checking every cut.* A step of the collectors' time between the two readings around a boundary would exclude every relay (`TestStepOfTheCollectorsTimeRefutesNoCut`). So a step of a clock that was right still only counts against `max_source_gap`.
- *Rejecting the cut at once* excludes each relay that is cut off after a boot, and each whose slow clock NTP sets just before a boundary.
- *Keeping the frames waiting at a stop* lost them, and excluded healthy relays.

**A wrong guess.** The first version doubted only a clock that had been behind. The matrix below then showed a fast clock that is set and then suspended.

**Cost.** A matrix of 792 cases on the relay's test fixture crossed seven clock errors with reboots, restarts, suspensions, pauses and steps around a boundary, mostly in an outage.

| Clock | Cases | Wrong totals, before and after | Exact before, excluded now |
|---|---|---|---|
| Right | 72 | 0, 0 | 3, in which a pause before the boot's first reading has left the clock behind |
| Wrong | 720 | 243, 34 | 31, each with a suspension or a pause |

On real processes, the finders' four matrices of reboots (114 cases) had no new exclusion of a right clock. The 34 are [an error that ends before the first reading](clock-error-ends-before-first-reading.md). A stale first reading after a boot also costs both rounds, if a daemon has passed their boundary before it: 6 of 6 relays did when all collectors were 3 s behind for 10 s. A fast clock that is set just after that reading gives the same answers.

**Test.** The seven cases of `TestBootWithoutATimelyReadingMovesNoEvent` that expect an exclusion fail without the fix. The other four require inclusion.

Repeating the matrix showed a wrong total in 3 of 80 runs of two cases: the first reading arrived in the millisecond of a heartbeat, and passed for an earlier one (`TestFirstReadingAtTheInstantOfAHeartbeatChecksIt`).
