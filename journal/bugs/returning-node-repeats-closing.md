# A node that returned repeated the closing of its successor

**Found by** a model, looking for margin in `TestSlowLinksAddNoTrafficAfterATakeover`.

**Symptom.** Node 0 was paused for 4 s at a deadline, and node 1 took over. After its return node 0 sent every keeper the proposal and the result again, to another of the keeper's nodes, which repeated its ballot too. Slow links carried 1.19 times the bytes of fast ones, against a limit of 1.2.

**Cause.** A node waited only for earlier slots, so node 0 waited for nobody.

**Fix.** A node says in its progress that it has begun to send the proposal or the result. An earlier slot that has not begun waits for it, by the rule with which later slots wait. The ratio is now 1.10.

**Not chosen.** The sibling's inventory shows a proposal without a new field. But a node that has only fetched the proposal shows it too, and two nodes would then wait for each other.

**Cost.** One field in protocol 5. If the successor then hangs, node 0 takes over after the usual delay instead of at once.

**Test.** `TestReturningNodeLeavesTheClosingToItsSuccessor`.
