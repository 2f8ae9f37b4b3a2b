# A tally that forgot its proposal signed a second

The second of the two ways below, with its cutoff and its model, [has been deleted](second-proposal-from-concurrent-tally.md): every run needs the quorum.

Found by an independent model, testing known limits.

**How it showed.** All keepers were dishonest: they kept their keys, and hid the first proposal. The honest tally lost its disks or got old ones, one relay died, and the others reported again. The two masked sums differed by that relay's count.

**Cause.** Only the tally's disks said that it had proposed, and no process can tell its current disk from an old one.

**Fix.** The relays remember. A masked sum leaves the tally in one of two ways ([protocol](../../docs/protocol.md#consent)).

1. A quorum of the included relays has stored its commitment. Each stores one per round.
2. The tally's processes have run since before the round's end, so their memory is the evidence. They need only the consent of a set that meets the thresholds, which every quorum meets in an honest relay.
   From the last voting time on they need none, which keeps the reports of relays that have died.

A later run must not follow a proposal without consent. So a consent counts only if it, or the run that asks, precedes a cutoff before the last voting time, or if the relay has sent its report to no other run.
The top-up's seed now follows from the reports' signatures and the tally's key. A restored tally that gets the same reports thus rebuilds the same sum, for which it has the consents already.

**Model.** `TestConsentModelIsolatesNoRelay` searches all states of three runs with any disks, lost messages and colluding relays. It finds a violation when any one of five conditions is left out. It has no replicas and no clock errors.

**Why the round waits without a quorum.** A tally whose relays are silent cannot tell dead ones from cut-off ones. If it proposed at once, a restored tally could not tell that execution from one in which its predecessor had stopped a moment earlier, and no restarted tally could propose.

**Failed attempts.**

- *Fresh noise per run.* The difference of two sums is still one relay's count with noise alone, which the brief forbids.
- *A mask layer under a secret of the tally.* On disk, an old disk has it. In memory, every restart needs the relays to mask again, and they cannot know whether the first run has proposed.
- *A disk that is newer than the round's end never proposes.* This does not cover an old disk.
- *A plain quorum of (n + c) / 2.* That is 62.5% by default, so a round with 40% missing would wait. A set below the quorum now needs all of its relays, and the quorum is large enough to meet every such set.
- *A quorum for every run.* The promise check kills half of the relays after their reports, and requires a prompt result. Hence the lower count of a run that has not restarted.
- *One instant for both rules.* The simulation's nodes differ by 0.1 s. One proposed without consent, and its successor started before that instant by another clock. Hence the cutoff.

**Cost.**

- One more exchange with the relays and one more write at each. Suspended connections add up to a poll interval.
- A round whose surviving relays miss the thresholds is published just before its expiry. If most of the tally's nodes have restarted since its end, it needs the quorum or [is lost](vanished-relays-cost-round.md).
- With the shipped thresholds, an amnesia and 20% of the relays consenting twice can give [a second sum](colluding-relays-consent-twice.md).
- A tally that loses its disks between the consent and keeper 0's copy of the proposal loses the round, unless it gets the same reports again or a keeper returns the signed proposal. It asks for consent only while keeper 0 answers.
- A tally that starts after the cutoff loses the round if an earlier run has had the reports.
- Two tallies that split the consents lose the round. At first, so did one whose rival had won them and then stopped before any vote. A tally that waits for consents or reports now asks the keepers for a signed proposal.

**Test.** `TestTallyThatLosesItsDiskMakesNoSecondProposal`, `TestClusterThatLosesEveryDiskMakesNoSecondProposal`, `TestRelayConsentsToOneCommitmentPerRound`, and the simulation's `TestTallyAmnesiaGivesNoSecondMaskedSum`.
