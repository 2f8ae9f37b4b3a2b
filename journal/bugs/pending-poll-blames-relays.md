# A tally node blamed the relays while its poll of a sibling was pending

**Found by** an independent model, under load with faults of a minority of the nodes.

**Symptom.** For up to 1.5 s, a node raised `too_few_relays`: 1 of 10 relays had enrolled, or 4 of 5 exits had reported. Every relay was included. The problem's alert is critical.

**Cause,** by reading and a directed test. A node knows its siblings' relays from a poll, which can wait for retransmissions while the sibling counts as reachable. It compared those old flags with deadlines by the current time. The list of absent relays, which `roster prune` reads, had the same mistake.

**Fix.** Whether enrollments or reports are due is judged by the time at which the oldest of the reachable siblings' latest polls was sent. A poll that fails before its timeout counts too, so that a sibling without the round hides no shortfall.

**Not changed.** A rerun of that load had the problem once more, for 1.6 s. A node stopped answering just as an enroll window of 6 s opened. At its middle, the other nodes lacked one exit's enrollment, probably since that relay was still failing over. The count is then true of every node that could run the round.

**Cost.** In a replicated tally, the problem appears up to one poll later. It does not appear while every poll of a reachable sibling times out.

**Tests.** `TestPendingPollOfASiblingCausesNoShortfall` fails without the fix, for enrollments, reports and the list. `TestShortfallIsReportedWhilePollsOfSiblingsFail` bounds the cost.
