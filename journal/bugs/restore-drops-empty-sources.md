# A backup dropped `sources = []`

**Found by** an independent model, following up other testers' leads.

**Symptom.** The restored relay waited for `daemon-1`, and never reported. A `state_directory` on another volume was dropped without a word.

**Cause.** The configuration is encoded again, and `omitempty` omits an empty list.

**Fix.** The list is omitted only if it is absent, and a test encodes each key's zero values. A copied configuration has a comment for each outside path that it drops, which `restore`, `node add` and `node replace` print.

**Failed attempts and rejected options.** Restoring into the outside paths could not be atomic, and could overwrite another node's files.

**Cost.** None.

**Tests.** `TestEncodingKeepsTheEffectOfEveryZeroValue`, `TestRestoreKeepsAnEmptySourceListAndNamesADroppedPath`.
