# A batch with CR line ends commits as one malformed line

**Found by** an independent model, testing ordinary spellings of input.

**Symptom.** A file whose lines ended in a carriage return gave status 0, and added 1 to `rejected_events` in place of its events.

**Cause.** `send` split its input only at newlines.

**Fix.** A carriage return that no newline follows ends a line too, in every input of plain events.

**Cost.** An event that has a lone carriage return as white space between its tokens is now two rejected lines.

**Tests.** `TestBatchReadsOrdinarySpellingsAlike`, `TestSplitterGivesTheSameLinesForEveryReadSizeAndZeroesThem`.
