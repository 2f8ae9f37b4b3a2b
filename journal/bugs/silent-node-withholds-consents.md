# A tally node that fell silent kept its relays from consenting

**Found by** an independent model, testing [the quorum for every run](second-proposal-from-concurrent-tally.md), which exposed it.

**How it showed.** One of three nodes was paused after the reports. The result came up to half a round late, or the round expired with `consents: 4 missing`.

The same model lost half of the rounds after a tally's return one grace period before the expiry, if its relays' connections were suspended: their poll interval equalled the time left after the deadline.

**Cause.** A relay with a confirmed report has no request, so it probed its node only every half round, or 10 minutes. That interval was chosen for descriptors.

**Fix.** While a round is open past its deadline, a relay probes its node every quarter of a grace period. It begins at a random time between an eighth and a quarter of one after the deadline, so a round that closes on time causes no probe. It also probes a tally's only node, whose reboot resets no connection, and a probe resumes a suspended one.

**Cost.** Four status requests per relay and grace period while a round is overdue.

**Test.** `TestRelayLeavesAnUnresponsiveNodeToConsent`, `TestRelayProbesTheOnlyNodeWhileARoundIsOverdue`.
