# A roster was checked as one list and stored as another

**Found by** an independent model, testing the operator's tools.

**Symptom.** With every follow limit at 0, one signed file replaced five of six relays. `approve` listed one rename and stored four unlisted relays.

**Cause.** The parser skipped at most two annotation lines, and both commands added or removed one after their check. Another line then became the header, and ignored columns held the second roster.

**Fix.** The parser skips every leading comment line, so their number cannot matter.

**Not chosen, or failed.** Skipping alone leaves a byte order mark after a removed annotation, which would also shift the header. That is for the command that stores the file to rule out.

**Cost.** None.

**Test.** `TestAnnotationsDoNotChangeWhichLineIsTheHeader`.
