# Open: a tally that forgets its proposal signs a second

Found by an independent model, testing known limits.

**How it shows.** All keepers are dishonest. They keep their keys, and hide the first proposal. The honest tally loses its disk or gets an old one, one relay dies, and the others report again. The two masked sums differ by that relay's count.
A tally of three nodes needs two such disks, or one while another node stays unreachable until one grace period before the expiry. A copy of a node has the same effect in a partition that lasts as long, or if it has run since before the round.

**Two executions.** In both, all reports are confirmed, the relays then lose contact, and the tally returns after the deadline with an empty disk. In the first it had sent its proposal, and in the second it had not. Relays and the restored tally see the same, and the keepers say the same.
So the tally can only do one of two things: not propose after such a return, or not propose while the relays are out of contact. The manual promises both: a restored tally loses no round, and confirmed reports count when their relays are gone.

**Attempts.**

- *A disk that is newer than the round's end never proposes.* This does not cover an old disk.
- *A relay says that its report was confirmed and forgotten, and a tally that hears so after the deadline does not propose.* This loses every round whose tally is restored after its deadline, and misses a disk that has the reports but not the closing.
- *Relays consent to the set.* More than (n + c) / 2 must, which is 62.5% by default, so it loses rounds with 40% missing, and those whose relays have died after their reports.

**Design.** Split the time at T, half a grace period before the expiry, by the relays' and the tally's own clocks.

1. Before T, the masked sum leaves the tally only once more than (n + c) / 2 relays have stored the digest of the set and of the top-up's seed. Each does so for one digest per round.
2. After T, a tally proposes without consent if its processes have run since before the round's end, or all relays that answer have consented to nothing else and have not been confirmed by a state that it lacks.

Rule 1 alone is complete. Rule 2 keeps the promises, and leaves only old disks whose missing relays are all silent. Every round would take one more exchange with the relays, up to a poll interval if their connections are suspended. It has been neither modelled nor built.

**Test.** `TestTallyThatLosesItsDiskMakesNoSecondProposal`, expected to fail.
