# A restored tally closed a round between two relays' retries

**Found by** the simulation's profile `blocks`, in three seeds of a sweep.

**Symptom.** A restored tally refused every report with "the tally is catching up" until after the deadline. It then closed the round as soon as enough relays had retried, and listed a healthy one as `no_report`.

**Cause.** The deadline moved while the tally fetched that round. But reports also wait for the earlier rounds, which show the blocked relays, and that wait did not count.

**Fix.** Each such refusal of a report counts as a delay, like a failed commit. The deadline is then at least a quarter of a grace period later, and a relay retries within an eighth.

**Wrong guess.** That the repeated reports of blocked relays, a change of the same day, were the cause. They only changed the seeds' schedules. The first test delayed the fetch of a later round, and passed without the fix.

**Cost.** The result is up to a quarter of a grace period later after a catch-up.

**Test.** `TestReportsThatAreRefusedDuringACatchUpMoveTheDeadline`.
