# Relays that were unblocked just before an extended deadline were excluded

**Found by** an independent model, testing the core.

**Symptom.** `blocked_relays` left too few relays, so the round waited. The list was emptied 1 to 2 s before an extension ended. The result had 19 to 21 of 24 relays, and named the others as `no_report`.

**Cause.** The refused relays retry within an eighth of the grace period. The first to do so met the threshold, and the round closed before the others had.

**Fix.** When a relay leaves the list after the end of a round that has too few, that counts as a delay of reports. The deadline is then at least a quarter of the grace period away.

At first that applied only if the list alone left too few. Another model then got 17 of 19 relays, with 5 absent and 4 blocked. A shortfall in the coordinator's scan now counts too.

That model also emptied the list in the last half of a grace period before the expiry, when the deadline no longer moves, and got 16 of 23. The relays now get the time that follows a late outage: a quarter of the grace period, or half of what remains. Delays on slow links do not get it, since their closing needs that time.

**What remains** is the limit of a late outage. If the list is shortened within two retry intervals of the expiry, the round closes before every relay has retried: 18 of 23 in that model's run. Waiting longer would leave no time for the votes.

**Mistake.** At first each round built the list again in every step. With 20,000 keys that took the tally from 5.2 to 12.6 s of CPU time. The rounds now share the step's one list; that was not measured again.

**Not chosen.** Counting each refusal as a delay. That would also [pause the descriptors](failing-commits-withhold-descriptor.md), and hide `too_few_relays`, for as long as the list stays.

**Cost.** If another relay is absent, the result can come that much later.

**Tests.** `TestRelaysHaveTimeToRetryAfterAListThatWasTooLong`, `TestUnblockedRelayHasTimeToRetryInARoundWithTooFewReports` and `TestUnblockedRelaysHaveTimeToRetryShortlyBeforeTheExpiry` fail without the fix.
