# An unfinished endorsement of the tally cleared every problem

**Found by** an independent model, testing the operator's tools.

**Symptom.** After an interrupted `network endorse` at the tally, `status` was clean everywhere, and no round would be described from the successor's start.

**Cause.** The tally reported its intent like a keeper's endorsement.

**Fix.** It reports only a committed successor, and its intent as a problem of its own.

**Cost.** The problem also shows for the seconds in which the command runs.

**Tests.** `TestUnfinishedEndorsementOfTheTallyIsAProblemAtEveryCollector`.
