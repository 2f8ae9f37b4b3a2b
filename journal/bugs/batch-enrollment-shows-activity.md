# Open: a batch relay's requests can show when a source came

Found by an independent model, reading the journal.

**How it showed.** A new or crashed relay in batch mode enrolls when its first source connects. One without a round [asks for a status](uncounted-batch-and-reverted-disk.md) then. The tally learns that time, and no count.

**Cause.** Only a source shows that this run is the relay's, and its first acknowledgment needs the keepers.

**Why it stays.** Enrolling without a source lets a forgotten copy win every round, and report zeros. Sending `/dev/null` at the relay's start hides the first of these times.

A cover enrollment cannot hide it: the keepers must hold the real one and not the cover, so they can tell the two apart. Enrolling only at fixed times, such as the round's end, would make `send` wait until then, beyond its `Retention`. A crashed relay could take its stored chain for an earlier source, but its conflict notice would still show the time.

**Test.** `TestFirstEnrollmentOfABatchRelay`, expected to fail.
