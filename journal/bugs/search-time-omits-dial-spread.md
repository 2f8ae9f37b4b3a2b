# The tally's deadline left out the relays' dial spread after a failure of several nodes

Suspected by an independent model, reading the fix for [tallies of five or more nodes](tally-majority-loses-rounds.md), and reproduced in a unit test.

**How it showed.** With three of seven nodes silent and a grace period of 12 s, the round closed before a relay of a large network had reached a running node, after 22 s.

**Cause.** A relay waits 1 s plus the announced spread for each unanswered probe. The tally allowed only the 1 s.

**Fix.** Both use one function for the spread. The tally takes its own node's announcement for that of the failed ones.

**Cost.** Only above 1,024 relays per node, with two or more nodes down and a report missing, the deadline is later.

**Test.** `TestDeadlineAllowsForTheDialSpreadInAFailover`.
