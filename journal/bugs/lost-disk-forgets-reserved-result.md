# A node of the tally that lost its disk forgot the result that it had accepted

**Found by** a model, reviewing the fix for [a keeper that signs in two ways](keeper-signs-in-two-ways.md).

**Symptom.** In a test with three keepers, a dishonest one gave two nodes of the tally different releases. Node 0 stored its result with the acceptance of node 1, and was cut off. Node 1 returned with an empty disk, and accepted the other result of node 2. The tally then attested both. A tally of one node did the same after the loss of its disk.

**Cause.** Only the tally remembered which result it had chosen.

**Wrong guess.** We took an even number of keepers to need no attestation, since two majorities share an honest keeper. But each node of a keeper signs its receipt alone, so a liar could give two nodes of that keeper different results. The keeper can also lose its disk.

**Fix.** The tally stores a result only once every collector has accepted its digest, each at a majority of the round's nodes. Every unpublished result needs the attestation, whatever the number of keepers. Any one honest collector that has kept its disks thus refuses a second result.

**A related bug,** found by an independent model, testing the collectors: the tally counted a majority of its present nodes. After `node add`, one failed node then kept the described rounds from their results, and the majorities of two memberships need not meet. It now counts the round's nodes (`TestReservationNeedsAMajorityOfTheRoundsNodes`).

**A regression,** found by an independent model, reading the fix: v0.4.0 stored results without an attestation where the number of keepers was even. If only a keeper held such a result, and the tally had lost its disks, the tally refused that result and the keeper refused any other. The tally now takes the releases from a valid unattested result, assembles the same result, and has it attested (`TestTallyAssemblesAnUnattestedResultOfAKeeper`).

**Not chosen.** A node could accept nothing after a start until both siblings have answered. One restart beside a failed node would then cost a round, and a tally of one node has no sibling. A majority of the keepers could suffice while the tally's nodes have run since the round's end. That is a second kind of quorum, and two lost disks would break it.

**Limit.** Every honest collector loses its record, at an old or empty disk, while no running node has the first result. Reverted memory snapshots of those nodes then equal a round's first closing, in which they must accept.

**Cost.** One request per keeper before the result, and one more per sibling of a keeper, at the same time as those to the tally's nodes. Each node of a keeper keeps one small file per round. A keeper is needed until the result, which follows the last release by two round trips and two writes, and not only until its own release.

**Tests.** `TestReservationOfAResultSurvivesALostDisk`, `TestOneCollectorWithItsDiskRefusesASecondResult`, `TestNodesOfAKeeperAcceptOneResult`, `TestKeeperAcceptsAResultWithAnyTwoNodes`, `TestOnlyFirstNodeAcceptsTheResultOfAWholeKey`, and the case "no attestation" of `TestKeeperAssemblesOnlyTheTallysResult`.
