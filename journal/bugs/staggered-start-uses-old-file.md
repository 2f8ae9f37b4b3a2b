# Collectors that started in turn described a round with the old file

**Found by** an independent model, testing [the redesigned reset](../reset-after-lost-nodes.md).

**Symptom.** All had approved a file, and started more than a sync timeout apart. The first round had the earlier file.

**Cause.** The first nodes [withheld their pending files](one-way-link-stops-rounds.md) when the last one returned.

**Fix.** That timeout counts only while every collector of some generation is reachable, or once the node has received a draft.

**Failed attempt.** Counting only the generation in force cost a successor its first round, if the tally restarted while the leaving keeper was down: `TestRestartedTallyDescribesTheFirstRoundOfASuccessorWithoutTheLeavingKeeper`.

**Test.** `TestNodeThatStartsLongBeforeAnotherCollectorStillOffersItsPendingFile`.
