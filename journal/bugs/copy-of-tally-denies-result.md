# A keeper denied a result after it had polled a copy of the tally

Found by the simulation, in one of 3,000 schedules.

**How it showed.** Two tallies ran. 14 ms after one had published a round, a keeper's node answered 404 for it.

**Cause.** The node polls a read quorum before it denies an ended round, and counted the tally in it. The copy had answered that poll.

**Fix.** For a round that may be certified, only keepers count, until its inclusion cutoff, after which its collectors may have departed. As many are needed as before, and a majority of keepers holds every result.

**Cost.** With two or three keepers, a keeper answers 503 instead of 404 for such a round while another keeper is down.

**Test.** `TestTallyIsNoWitnessThatACertifiedRoundIsUnpublished`.
