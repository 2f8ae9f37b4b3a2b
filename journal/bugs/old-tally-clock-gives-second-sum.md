# A tally with an old disk and an old clock signed a second masked sum

The runs' ages and the relays' clocks [have been deleted](second-proposal-from-concurrent-tally.md): no clock decides about the consent.

Found by an independent model, testing [the relays' consent](second-proposal-after-tally-amnesia.md).

**How it showed.** The tally started from an old disk with its wall clock before the round's end, while dishonest keepers held back the agreed time. It proposed without consent, and the two sums showed one relay's count.
In the other direction, a tally whose clock was behind never reached the proposal without consent.

**Cause.** Only its own wall clock told a process that it had run since before the round's end.

**Fix.** A process has started no earlier than the round's end if it has loaded a sum from its disk, and no earlier than the median of its relays' clocks implies. Reports reach it in one of those two ways.
That median also replaces a clock that is behind, once over twice as many relays as may collude have told theirs.

**Cost.** A relay's status request carries its wall clock.

**Test.** `TestTallyWithAnOldDiskAndAnOldClockMakesNoSecondProposal`. The test of a tally whose clock is behind went with the proposal without consent.
