# Open: collectors can make a source keep raw events

Found by an independent model, reviewing the cryptography.

**How it showed.** While the keepers do not confirm an enrollment, the relay acknowledges nothing, and the source holds its events for up to `Retention`.

**Why it stays.** The source's copy is what lets a later run count the ticks that no collector has heard of. Acknowledging earlier brings back [wrong totals](../fencing.md), and the relay cannot tell withholding from an outage. Discarding earlier excludes every relay in an outage at a round's start; an operator can choose that with a shorter `Retention`.

**Next step.** Withholding acknowledgments is needed only so that a later run notices the missing ticks. A source could drop the events and still remember that it has delivered them, at the price of the round after a crash. That changes the event protocol, and was not built.

**Test.** `TestCollectorsThatWithholdAnEnrollmentsConfirmation`, expected to fail.
