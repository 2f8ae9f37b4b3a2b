# Two tally nodes whose answers were lost excluded healthy relays

Found by an independent model, testing the tally under load and one-way faults.

**How it showed.** With a grace period of 3 s, nodes 0 and 4 of five got requests but their answers were withheld. Six to eight of 30 relays were excluded in each such round.

**Cause.** Node 0 coordinates, and moved the deadline only for nodes that did not answer its own polls. It reached all of them, itself included. Relays need over 3 s to pass two silent nodes.

**Fix.** The nodes already tell each other whom they reach. A node that a majority cannot reach, also the coordinator itself, now counts as failed from the moment that this is known.

**Wrong guess.** `ComputeSearchTime` was suspected, and is right: it was given a count of 0.

**Cost.** Such a fault moves the deadline once, as a crash does. In the run that showed the bug, results came 0.7 s later and excluded nobody.

**Test.** `TestNodesWhoseAnswersAreLostMoveTheDeadline`.
