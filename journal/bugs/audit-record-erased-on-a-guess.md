# A wrong clock or a corrupt result erased audit records

**Found by** an independent model, reading the code.

**Symptom.** A start with the clock 10 minutes ahead emptied `state/audit`. So did one flipped bit in a round's result, for that round.

**Cause.** The retention followed the unconfirmed time, and took a missing entry for an expiry. The ledger drops an entry while it fetches the result again. The same test erased the shares of a record in progress. A long retention also overflowed a `time.Duration`.

**Fix.** A record is erased at its [confirmed](../confirmed-time.md) expiry, or once one run has held it for the whole retention. The recorder remembers a round's times while the entry is missing.

**Not chosen.** Storing the expiry in the record. The records of v0.4.0 would still need this rule, and a lowered `audit_retained_rounds` must apply to stored records.

**Cost.** A node without confirmations that keeps restarting keeps its records.

**Tests.** `TestStartWithTheClockAheadErasesNoRecord`, `TestLostResultErasesNeitherSharesNorRecord`, `TestRecordExpiresAlthoughNoCollectorConfirmsTheTime`, `TestLongRetentionDoesNotOverflow`, and the simulation's `TestStartWithAWrongClockCostsNoAuditRecord`.
