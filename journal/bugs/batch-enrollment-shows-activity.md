# Open: a batch relay's requests can show when a source came

**Verdict: open**, by a model that checked the argument for a limit. The two executions show only that the collectors must learn whether a batch came during the round. The report can say that, so the enrollment need not mark the time.

**Rule that would fix it** (not built). A batch relay enrolls and polls on schedule, and reports only if it has had a batch. A forgotten copy then excludes the relay as `conflict`, which is no wrong total.

Found by an independent model, reading the journal.

**How it showed.** A new or crashed relay in batch mode enrolls when its first source connects. One without a round [asks for a status](uncounted-batch-and-reverted-disk.md) then. The tally learns that time, and no count.

**Cause.** Only a source shows that this run is the relay's, and its first acknowledgment needs the keepers.

**Failed attempt.** A batch relay enrolled on schedule, with or without a source. That hid the enrollment's time. A relay that no job had ever reached then reported zeros, and was included.

**Two executions.** In one, the relay's first batch comes late in the round. In the other, this run is a forgotten copy, or its job has a wrong socket path, and no batch ever comes. Until the batch, the run has the same inputs and sends the same messages. It must then make the collectors accept its report in the first alone, before it acknowledges the batch. That message marks the time.

**Cost of the remedy.** Wrong totals as in the attempt. An operator can hide the enrollment's time by sending `/dev/null` at the relay's start.

A cover enrollment cannot hide it: the keepers must hold the real one and not the cover, so they can tell the two apart. Enrolling only at fixed times, such as the round's end, would make `send` wait until then, beyond its `Retention`. A crashed relay could take its stored chain for an earlier source, but its conflict notice would still show the time.

**Test.** `TestFirstEnrollmentOfABatchRelay`, expected to fail.
