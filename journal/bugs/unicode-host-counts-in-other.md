# A host name in Unicode misses its `xn--` suffix

**Found by** an independent model, replaying other projects' bug reports.

**Symptom.** 5,000 events with `www.bücher.example` counted in `other`, although `xn--bcher-kva.example` was listed.

**Cause.** Only the listed spelling was indexed.

**Fix.** Each suffix is also indexed in Unicode, composed and decomposed, so no event is converted and nothing is allocated.

**Wrong guess.** The folding of other strings seemed to fit. It joins `ı` with `i`, which makes two different domains one, so hosts are only put in lower case.

**Cost.** None per event. A suffix whose labels mix both forms, or that uses full-width characters, still counts in `other`.

**Test.** `TestMatchersSelectBinsWithoutAllocating`.
