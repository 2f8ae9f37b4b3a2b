# Refuted: an outdated inventory of a keeper stops a round

**Suspected by** an independent model, by reading.

**A keeper drops its corrupt result.** The tally sends no request to a keeper that has announced a result, and the drop announces nothing. But the keeper then fetches the round again. The tally that waits for it holds the round, so the keeper gets a new entry, and announces that. `TestKeeperThatDropsItsOnlyResultRetractsTheAnnouncement` shows it.

**A hedged request is answered by another node.** `SetPeerInventory` records the answer at the node that the next request goes to. An answer makes its sender that node, unless the sender has a worse rank, such as one that reaches no sibling. Then the record is of the wrong node. It decides only whether a request is sent and what it omits, and what is fetched. The tally merges the answer's evidence, the next answer replaces the record, and so does that node's next change. Recording it at the sender would be worse: the tally would compare each answer with another node's inventory, never see that it makes no progress, and repeat its request without a delay. This was judged by reading, and has no test.
