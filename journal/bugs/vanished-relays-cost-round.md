# A round is lost if too many relays vanish between their reports and the consent

**Verdict: a [proven limit](../../docs/threat-model.md#proven-limits)**, checked by a model that did not write the proof. Let q be the quorum of n relays, of which c may collude. If a tally signed with q - 1 consents, its copy could have those of the other n - q + 1 and of c colluders, which are at least q - 1. The keepers' draft set cannot separate the executions, because in the harmful one all keepers lie. A consent to one run of the tally, sent with the report, would lose the round at each restart.

**Found by** an independent model, testing [the relays' consent](second-proposal-from-concurrent-tally.md), whose cost this is.

**How it shows.** Of 20 relays, 13 have confirmed reports, 12 are needed, and 7 do not run. One of the 13 dies for good, loses its disk, or has a full or stalled one until the expiry. The round expires with the reason `consents: 1 missing`.
It takes fewer relays than the quorum, which as shipped is 66 of 100 or 8 of 10, and an included relay that is not among them.
A tally that loses its disks after some relays have consented, and cannot rebuild the same set, counts those relays as vanished. So does each of two tallies that split them.

**Cause.** The tally signs only with the consent of a quorum or of all included relays.

**Two executions.** In the other, a copy of the tally or an earlier run has also had the report of a fourteenth relay, and has proposed with the consent of the colluding relays and of those that are now silent. This tally holds and hears the same in both. Proposing would show that relay's count in the second.

**Cost of the remedy.** That leak. A proposal without consent, just before the expiry, was built and [taken out](second-proposal-from-concurrent-tally.md).

**What has changed.** The required count is now [at least the quorum](disjoint-sets-give-two-sums.md), so surviving relays that meet the thresholds always suffice. With fewer, the round is lost although its reports are confirmed, which is the limit that the two executions show.

**Test.** `TestRoundIsPublishedWhileTheSurvivingRelaysMeetTheThresholds`, `TestRoundIsLostIfFewerRelaysThanTheQuorumSurviveTheirReports`. The simulation and the promise check excuse such a round only if the faults leave too few relays, and its reason says so.
