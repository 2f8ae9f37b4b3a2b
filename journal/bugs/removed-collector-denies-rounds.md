# A removed collector denies the rounds of its successors

Found by an independent model, replacing the tally on real processes.

**How it showed.** A new tally's generation replaced a successor without a result. That successor's incoming keeper, and the former tally after its return, answered 404 for every new round.

**Cause.** A collector that reaches no read quorum assumes that no round starts without it. A generation that is installed without its endorsement does.

**Fix.** A node answers 503 while a read quorum names a generation that it lacks, or refuses its key.

**Still open.** A running collector that is cut off from all others sees the same as in their outage. Answering 503 there would withhold the list and its reasons in every such outage. Marking the time since the latest poll as unknown would not, and was not tried.

**Test.** `TestTallyWithADroppedSuccessorDeniesNoRound`, `TestCollectorWithARefusedKeyDeniesNoRound`; expected to fail: `TestRemovedCollectorThatIsCutOffDeniesNoRound`.
