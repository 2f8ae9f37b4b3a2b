# A restored tally published a result that readers could not verify

**Found by** an independent model, testing the operator's tools.

**Symptom.** A tally was restored from a backup that preceded a successor, and installed an exported file. Its first round never verified with the readers' original network file. Every status was clean.

**Cause.** An export with a changed address voids the successor's endorsements. The tally wrote that form into a draft before its first poll had fetched the endorsed one, and nobody checked that field.

**Fix.** A keeper refuses a draft that lacks the endorsements of a successor which it knows as committed. That also keeps a dishonest tally from doing so.

**Test.** `TestRestoredTallyDescribesNoRoundWithoutTheEndorsements`.
