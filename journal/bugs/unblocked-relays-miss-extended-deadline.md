# Relays that were unblocked just before an extended deadline were excluded

**Found by** an independent model, testing the core.

**Symptom.** `blocked_relays` left too few relays, so the round waited. The list was emptied 1 to 2 s before an extension ended. The result had 19 to 21 of 24 relays, and named the others as `no_report`.

**Cause.** The refused relays retry within an eighth of the grace period. The first to do so met the threshold, and the round closed before the others had.

**Fix.** When a list that left too few relays changes after the round's end, that counts as a delay of reports. The deadline is then at least a quarter of the grace period away.

**Not chosen.** Counting each refusal as a delay. That would also [pause the descriptors](failing-commits-withhold-descriptor.md), and hide `too_few_relays`, for as long as the list stays.

**Cost.** If another relay is absent, the result can come that much later.

**Test.** `TestRelaysHaveTimeToRetryAfterAListThatWasTooLong` fails without the fix.
