# Tally nodes that could not reach a keeper held relays until the deadline

Found by an independent model, testing the tally under partitions.

**How it showed.** Three of seven nodes lost their link to one keeper. Healthy relays were excluded as `no_report`, and the deadline did not move.

**Cause.** Such a node answered probes and held each enrollment. A relay spent a third of a grace period at each, and the nodes did not count that as an outage, because relays can turn to another.

**Fix.** Nodes tell each other whether they reach every keeper. One that does not refuses enrollments at once if another node of the relay's shard has said so since.

**Rejected.** Refusing whenever a keeper is silent would make all relays circle through the nodes in that keeper's outage, and nothing would move the deadline.

**Cost.** One field in the nodes' polls.

**Test.** `TestNodeWithoutAKeeperRefusesEnrollmentsOnlyIfAnotherReachesIt`.
