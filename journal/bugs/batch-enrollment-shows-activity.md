# Open: a batch relay's requests can show when a source came

Found by an independent model, reading the journal.

**How it showed.** A new or crashed relay in batch mode enrolls when its first source connects. One without a round [asks for a status](uncounted-batch-and-reverted-disk.md) then. The tally learns that time, and no count.

**Why it stays.** Enrolling without a source lets a forgotten copy win every round, and report zeros. Sending `/dev/null` at the relay's start hides the first of these times.

**Test.** `TestFirstEnrollmentOfABatchRelay`, expected to fail.
