# One slow reading revoked counted events, or caused a false warning

**Found by** an independent model, checking a record of requests.

**Symptom.** `send` exited 1 for an included round. Healthy batch relays warned in most rounds.

**Cause.** The first reading after the end can be a held poll, whose slack the next reading removes.

**Fix.** That slack is a problem only after three answers to the relay's own requests. The report still needs a bound that fits.

**Failed attempts and wrong guesses.** The finder proposed to delay the acknowledgments. A later loss revokes them anyway.

**Cost.** A round with only slow answers is announced two answers later.

**Tests.** `TestOneSlowReadingIsNoVerdict`, `TestHeldStatusCausesNoWarningAtABatchRelay`.
