# `plan` omitted the polls between a collector's nodes

**Found by** a model, sweeping the rate for [the collapse](planned-rate-carries-no-report.md).

**Symptom.** For 20 relays, three nodes and the shipped schedule, `plan` stated 9 kbit/s. At that rate no report was confirmed in 856 s.

**Cause.** A node asks each sibling for its approvals and its network file once a second, in every schedule. That is 24 kbit/s each way at a node of three, by a count of the packets on an idle link. `plan` had only the polls that follow the schedule.

**Fix.** The rates of a replicated tally and of a keeper include them, with the usual margin: 0.036 Mbit/s. At the resulting 45 kbit/s, the 20 reports were confirmed after 117 s.

**Wrong guesses.** I blamed the register's notices, which a count of packets refuted, and then its timeout of 2 s. [A timeout of four of the polls' round trips](lossy-link-closes-connections.md) confirmed 13 of the 20 reports in 784 s.
But it was slower with 300 relays at a quarter of their rate, and did not help on a path of 2 s, so it was not adopted. Each is one run.

**Not chosen.** Rarer polls would delay the copy of each approval to the siblings.

**Test.** `TestLinksFollowTheBusiestPhase`.
