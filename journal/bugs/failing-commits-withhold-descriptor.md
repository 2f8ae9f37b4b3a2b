# Failing commits of one round withheld the descriptor of a later one

**Found by** the simulation, seeds 1060193, 1060232 and 1103115.

**Symptom.** One of three tally nodes was away, and the other two restarted. A later round was described in time, but every relay got its descriptor after the start, and the round was lost.

**Cause.** The restarted nodes could not vote in the shards of an ended round, and refused its reports. A failed commit counts as a delay of reports, so that the deadline moves. Descriptors [yield to delayed reports](closing-withholds-descriptor.md), for a grace period after each new seal. With rounds of about one grace period, the pause was continuous.

**Fix.** Descriptors do not yield to the reports of a round while one of its shards lacks a majority.

**Not chosen.** A second kind of delay, for failed commits. The nodes tell each other only one, and the protocol is frozen.

**Cost.** In a wide tally, descriptors then share the link with the reports of the shards that work. That round cannot close in the meantime.

**Test.** `TestFailingCommitsWithholdNoDescriptor` fails without the fix.
