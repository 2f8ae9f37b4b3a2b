# A node that had lost a round's result was the witness of its abort

**Found by** a model, reading the code, and shown in a test of the ledgers.

**Symptom.** One keeper's result or record was corrupt, and its ballot [gave it the descriptor back](corrupt-result-erases-ballot.md). The other collectors started from old disks. The keeper then counted as a [witness](outage-is-no-witness.md) that the round had no certificate, so the published round would be listed as `aborted` instead of `unknown`.

**Cause.** A process counted as a witness since its start, even after it had dropped a round. And the file of ranges called an open round's period complete, which only that round's record corrected at a start.

**Fix.** A node is a witness only since it last dropped a round. The file calls no stored round's period complete.

That was incomplete, as an independent model showed on real processes. If a peer's fetch was the first read of the corrupt file, the answer that had announced the result still counted as a witness there. Such a fetch now voids that answer.

**Cost.** A corrupt result costs a node what a restart does: a round that expires just then can be `unknown`, unless another collector is a witness.

**Test.** `TestNodeThatHasLostAResultIsNoWitnessOfAnAbort`.
