# Relays that consented twice got a second sum, which weakened the first one's noise

Found by an independent model, testing [the relays' consent](second-proposal-after-tally-amnesia.md).

**How it showed.** All keepers were dishonest, and at least 2m - n relays colluded: 20% with the shipped `min_included_fraction` of 0.6. The first proposal had every relay, and the consent of only m. The tally lost its disks, the honest relays that had consented stayed away, and the others formed a second set.
The second sum revealed part of the first one's noise. For 100 relays, 51.5 of the required 68 slices remained, so sigma was 13% short.

**Cause.** Two exceptions to the quorum met. A tally that had not restarted needed only m consents, and a restarted one only those of all its included relays.

**Fix.** The first exception is [deleted](second-proposal-from-concurrent-tally.md), so no honest relay is in two sums. [What the second leaves](disjoint-sets-give-two-sums.md).

**Failed attempt.** More top-up does not help, because the first sum has left before anyone knows of a second.

**Cost.** [That of the quorum](vanished-relays-cost-round.md).

**Test.** `TestRelaysThatConsentTwiceGetNoHonestRelayIntoTwoSums`.
