# Collectors could make a source keep raw events

**Fixed.** A stream gets `received` at once. A batch that asks for it gets that line at its commit if the outcome must wait, and the sender erases the events. Tests: `TestBatchGetsAReceiptWhileTheCollectorsWithholdItsOutcome`, `TestSendErasesABatchWhoseOutcomeIsWithheld`.

If the relay crashes in that wait, `send` reads a file again. For a pipe it exits with 3, where it used to resend. A crash just after the wait costs the whole round in any case. The line is optional because a simple sender reads exactly one line after its commit.

The rest of this entry describes event protocol 1.

Found by an independent model, reviewing the cryptography.

**How it showed.** While the keepers do not confirm an enrollment, the relay acknowledges nothing, and the source holds its events for up to `Retention`.

**Cause.** One line both confirmed a tick and freed it. Acknowledging earlier brings back [wrong totals](../fencing.md), and the relay cannot tell withholding from an outage.

**Fix.** A source that asks for `receipts` gets a `received` line for the ticks that the relay has applied without acknowledging them, once they are 10 s old. The Go client zeroes their events, and goes on waiting for the acknowledgment.
Its next hello names them in `received`, so a run that lacks them gives up their round.

**Wrong guess.** A receipt at once failed the promise check's `disk_reverted_after_a_run_without_the_tally_piped`, in which a daemon's copy saves the round after a run of 5 s. Hence the delay.

**Why the rest stays.** A source that asks for none, as those of the releases and the Python example, frees a tick only when it is confirmed. In batch mode, a tick that no described round has is not applied, so its events must be kept for a [descriptor that is late](uncounted-batch-and-reverted-disk.md).

**Cost.** A relay that crashes over 10 s into a round whose enrollment the keepers do not hold now loses it, as it does if they hold it. Its next run used to count the source's copy.

**Tests.** `TestSourceMayDropTheEventsOfAWithheldAcknowledgment`, `TestReceivedEventsAreFreedAndStillAwaitTheirAcknowledgment`.
