# No round was published if `report_grace` spanned over 254 rounds

**Found by** an independent model, testing the collectors.

**Symptom.** With rounds of 2 s and a grace of 520 s, every report was confirmed, and every round waited for consents.

**Cause.** A relay holds 256 rounds, and drops the oldest. It can consent in a round that it does not hold, but the held ones filled both the request and the status.

**Fix.** Both have room for 32 further rounds, and the tally lists the oldest first.

**Not chosen.** Refusing such schedules. With `publish_timeout`, the shipped values would be refused for rounds of a minute, which work.

**Cost.** A relay's request may have 52 KB in an open round, however small its vector is.

**Tests.** `TestStatusHasRoomForACommitmentBesideAllHeldRounds`.
