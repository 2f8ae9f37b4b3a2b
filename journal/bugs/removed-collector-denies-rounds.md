# A removed collector denies the rounds of its successors

Found by an independent model, replacing the tally on real processes.

**How it showed.** A new tally's generation replaced a successor without a result. That successor's incoming keeper, and the former tally after its return, answered 404 for every new round.

**Cause.** A collector that reaches no read quorum assumes that no round starts without it. A generation that is installed without its endorsement does.

**Fix.** A node answers 503 while a read quorum names a generation that it lacks, or refuses its key.

A running collector that is cut off from all others sees the same as in their outage. It therefore denies no round after its latest poll of a quorum: a missing result answers 503, and the list marks the time after its last round as unknown. Answering 503 for the list would withhold it in every such outage.

**Cost.** While a collector is alone, its readers see `unknown` instead of `not_run` for the rounds that the outage has cost.

**Test.** `TestTallyWithADroppedSuccessorDeniesNoRound`, `TestCollectorWithARefusedKeyDeniesNoRound`, `TestRemovedCollectorThatIsCutOffDeniesNoRound`.
