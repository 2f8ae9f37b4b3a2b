# A brief clock error at the tally cost a round that started three rounds later

**Found by** an independent model, testing the core.

**Symptom.** The tally's clock stepped ahead while its link was down. Three rounds after the recovery, a keeper aborted a round as expired, before its start.

**Cause.** The tally asked for a far round's key before a poll had corrected its time. A keeper caps the lead that counts for a key's deadline, and later supplied that same key. A sibling's early probe even started the deadline of a key that did not exist yet.

**Fix.** The tally describes only by a confirmed time. A round has no deadline without a key or a descriptor. When asked at the usual time, a keeper's nodes replace an undescribed key whose deadline precedes its expiry.

**Tried and undone.** Refusing a request that comes earlier than an honest tally's. It does not help if the keeper's own time was ahead, and twelve tests rely on a keeper's accepting up to four rounds ahead.

**Cost.** No round is described while the tally's time is unconfirmed.

**Tests.** `TestTallyAsksForNoKeyByAnUnconfirmedTime`, `TestEarlyProbeOfASiblingStartsNoDeadline`, `TestEarlyKeyIsReplacedAtTheUsualTime`, `TestKeyFromATimeThatWasAheadIsNotDescribed`.
