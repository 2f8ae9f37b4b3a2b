# A paused tally once excluded five relays: not reproduced

**Found by** an independent model, under load. It was seen once, after all three nodes had been paused for 25 s with both clocks. Its logs are lost.

**Attempts.** 11 such pauses of 20 to 27 s, and 7 random pauses of any collector's machines, excluded no relay from 41 results.

One round had no result. It was described 2 s after one pause, and the next began 2 s later and lasted through its whole enroll window, which the manual counts as an outage. Only 9 of 24 relays had enrolled by then, on overloaded cores.

**Probable cause,** by reading. After an outage, descriptors [yield to the waiting reports](closing-withholds-descriptor.md) for a second and a sync interval. In an enroll window of seconds, some relays then get theirs after the start, which is part of a [known issue](slow-links-delay-results.md). [Failing commits](failing-commits-withhold-descriptor.md) prolonged that wait, and may explain another single sighting, of three relays with a late descriptor.

**Test.** None, since no case is known.
