# Unused round keys blocked a new schedule and accumulated workers

Found by an independent model, testing keepers.

**How it showed.** While one keeper was down, the others gained a key and a process per round until `publish_timeout`. One such key made them refuse a day's rounds of a new `round_duration`.

**Cause.** Every stored key counted as a commitment, since the keeper did not record which drafts it had signed.

**Fix.** The part log records a node's consent to a draft. A key without one blocks nothing, and is erased after the round's start; a share only once a sibling has none either. A key without any record, as of an earlier release, counts as committed. The tally does not fall back on an older measurement while a keeper that may have approved the newer one is down.

**Tried or rejected.** Without the tally's rule, its request could reach the returning keeper before its poll, and one more long round followed.

**Cost.** Two small appends per round, and one field between siblings. A draft that some keepers have signed and that never completes still blocks overlapping rounds until its expiry.

**Test.** `internal/keeper/unused_test.go`, `TestTallyChoosesNoOlderMeasurementOnAStaleStatus`.
