# One stale reading of the tally's time made healthy relays give up

Found by an independent model, testing clocks.

**How it showed.** After a pause of the tally's virtual machine, all 12 relays gave up two rounds.

**Cause.** Such a node cannot notice the pause until its next poll of the keepers, and a relay believed a single reading.

**Fix.** A pause of the relay's machine can lower its offset unseen, but nothing raises it unseen. A reading of a greater lead than the earlier ones allow is therefore ignored and repeated, for one poll interval. No seal rests on it.

**Not chosen.** Polling the keepers for each request would put them into every relay's report.

**Cost.** A real lead of that kind is believed a poll interval later. A run's first reading is always believed.

**Test.** `TestStaleTimeOfTheTallyCostsNoRound`.
