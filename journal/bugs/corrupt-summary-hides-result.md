# A corrupt summary hid the intact result

**Found by** an independent model, following up on leads.

**Symptom.** With the other collectors down, one flipped bit in a summary made a keeper answer 503 for the result too.

**Cause.** The ledger dropped the round's whole entry, to fetch it again.

**Fix.** It rebuilds the summary from the result, checks it against the digest that the receipts sign, and stores it again.

**Cost.** None.

**Tests.** `TestCorruptSummaryIsRebuiltFromTheResult`.
