# A round whose keeper lost its sum stayed a problem for ever

Found by three independent models.

**How it showed.** A keeper lost its disk between vote and release. Every collector then reported `round_overdue` permanently, with an action that could not work.

**Cause.** With a certificate the other keepers never abort, so the one abort vote was no majority, and the entry stayed open.

**Fix.** An expired round with a certificate, an abort vote and no result is *abandoned*: it leaves the open rounds, so no collector works on it or reports it. Its state stays `unconfirmed`, with its reason, and a result that appears is still published.

**Tried or rejected.** Letting the others follow the abort would give `aborted`, but can contradict a result. The lost keeper may have released to a tally node that is paused. That node can later collect receipts, which any single node of a keeper signs, while other keepers already hold a majority of abort votes.

**Cost.** Such a round never becomes `aborted`. The other keepers keep their ballots, which hold only a certified sum.

**Test.** `TestCertifiedRoundWithAbortVoteEndsAtItsExpiry`.

Two finders' scripts took a keeper down before the reports, which now need every keeper. Their adapted forms wait for the reports. A model that had not written them planted the old fault, by never dropping an abandoned entry: both failed with it, and both passed without it and as controls.
