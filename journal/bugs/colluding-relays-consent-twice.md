# Open: relays that consent twice can get a second masked sum from a tally that has lost its disks

Found by an independent model, testing [the relays' consent](second-proposal-after-tally-amnesia.md).

**How it shows.** All keepers are dishonest, and at least 2m - n relays collude: 20% with the shipped `min_included_fraction` of 0.6. The first proposal has every relay, and the consent of only m. The tally loses its disks, the honest relays that consented stay away, and the others form a second set.
No single relay's count shows, since the sets differ by at least m - c honest relays. But the second sum reveals part of the first one's noise. For 100 relays, 51.5 of the required 68 slices remain, so sigma is 13% short.

**Cause.** Two exceptions to the quorum meet. A tally that has not restarted needs only m consents, and a restarted one needs only those of all its included relays.

**Why it stays.** Without the first, the result waits until the expiry when half of the relays die after their reports. Without the second, a restart of the tally loses every round with 35 to 40% missing.
More top-up does not help, because the first sum has left before anyone knows of a second.

**Avoiding it.** A `min_included_fraction` above (1 + `max_colluding_fraction`) / 2, such as the default of 0.85, excludes it.

**Test.** `TestRelaysThatConsentTwiceGetNoSecondMaskedSum`, expected to fail.
