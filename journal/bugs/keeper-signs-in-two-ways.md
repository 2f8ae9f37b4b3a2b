# A keeper that signed in two ways gave one round two results

**Found by** an independent model, reviewing the documented limits, by reading.

**Symptom.** In a test with three keepers, one gave another a second valid result, with its own release changed and its receipt. Two majorities of receipts then shared only the liar, and honest collectors served different bytes. With a changed mask sum, the totals differed too.

**Cause.** A collector stored the first valid result from any source, and Ed25519 signatures are not unique.

**Fix.** With an odd number of keepers, a collector stores another node's result only with the tally's attestation, or with a majority of receipts. The attestation travels with the result, so the keepers still publish without the tally. A node of the tally assembles a result only once a majority of its nodes has accepted that digest, since a liar can delay its release until two nodes are closing the round.

**Not chosen.** A receipt of the tally in the summary would change the format for readers, and would not stop two nodes of the tally from signing different results. The proposal's register would store the digest durably, but a node that has just started may not vote in it until shortly before the expiry.

The tally now also assembles a result again if a read error has dropped the only copy, which was a lead by reading.

**Cost.** One signature, and one round trip and two writes in sequence at the tally's nodes before the result. Each node keeps one small file per round. Public files are unchanged.

**Failed attempt.** At first the nodes accepted the digest in memory, so the restart of one let a second majority accept another. So did the [loss of its disk](lost-disk-forgets-reserved-result.md), until every collector accepted the digest, with any number of keepers.

**Tests.** `TestKeeperThatSignsTwiceCannotSplitTheResult`, `TestNodesOfTheTallyAssembleOnlyOneOfTwoResults`, `TestAttestedResultIsPublishedWithoutTheTally`, `TestReservationOfAResultSurvivesARestart`, `TestTallyAssemblesADroppedResultAgain`.
