# Suspended relays learned of a descriptor, or of an earlier deadline, a poll interval late

**Found by** two independent models, one under random faults and one with the shipped schedule.

**Symptom.** A tally that failed 0.5 s after describing a round, and returned 3 s after its start, lost the round: 3 of 24 relays had the descriptor. And after a node's reboot across the deadline, the consents took 190 s instead of 1.

**Cause.** A node cannot reach a suspended relay, so it must name each time at which it may have news. It named the expected commitment, but not the next description. And it took a moved deadline for final, although a node's return moves it back.

**Fix.** The poll schedule has both times. Relays poll right after a description is due, and back off while it is overdue. From the scheduled deadline until the commitment they poll 20 times as often as usual, which is every 15 s as shipped, within a quarter of the node's capacity.
Descriptors of over 512 KiB in all are spread over the time that [the required rate](../admission.md#times-from-the-required-rate) needs for them, since no grant can pace a suspended relay.

**Not chosen.** A back-off from the scheduled deadline reaches the usual interval after 20 minutes. Never moving a deadline back would delay the result by up to a grace period after each reboot.

**Wrong guess.** I first spread all descriptors by the required rate. For 24 relays that was 1.6 s, and only 13 had the descriptor after 0.5 s.

**The same mistake.** In an outage, an idle relay's dials could be further apart than a revision's shortest lead. A relay now also dials at the time at which it otherwise probes for a revision.

**Cost.** One more poll per relay and round, and up to 240 per hour while a round is overdue. A tally that fails while the descriptors are leaving, and returns only after the start, still loses the relays that lack one.

**Tests.** `TestSuspendedRelaysPollRightAfterADescription`, `TestSuspendedRelaysKeepPollingWhileANodesReturnCanEndTheWait`, `TestPollsStayFrequentWhileADeadlineCanMoveBack`, `TestRelayInAnOutageDialsAfterTheLastTimeForARevision`.
