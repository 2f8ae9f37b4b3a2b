# A node said "no result from tally" while it was fetching that result

**Found by** the promise check's seeds 7305 and 7315 of `-change-seeds`.

**Symptom.** On slow links a round was published 4 s before its expiry. A node whose fetch ended after the expiry listed it meanwhile as `unconfirmed`, with "no result from tally".

**Cause.** The reason's last clause followed from the node's own evidence. A request for the result already got status 503 once a peer had announced it.

**Fix.** The clause on a missing result, receipt or vote is omitted while a peer that answers its polls has announced the result, and evidence that the node lacks.

**Wrong guess.** The violation had been taken for a closing that ends after the expiry. That [happens too](slow-links-delay-results.md), and the clause is then true.

**Cost.** A dishonest collector that announces a result and stalls the fetch hides that clause. The reason still names the keepers that have signed.

**Test.** `TestReasonDoesNotDenyAResultThatIsBeingFetched` fails without the fix.
