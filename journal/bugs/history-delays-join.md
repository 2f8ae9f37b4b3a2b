# Fetches of old results kept a wiped node from joining

**Found by** the promise check's seed 7305 of `-change-seeds`, and a trace of every call.

**Symptom.** On links of 1 Mbit/s a keeper's node with an empty disk joined the open rounds after 13 s, and its keeper showed `redundancy_lost` meanwhile.

**Cause.** It fetched six results of 118 KB at once, two from each peer that had answered. The polls with its shares and parts got a sixth of the link for each sibling. The [priority of a closing](../catch-up-priority.md) limited only the writes.

**Fix.** While a later round closes, at most two old results are in transfer, from different peers. A fetch without progress for 0.7 s does not count, so the slow peer that ruled out a single fetch still delays nothing.

In one run of that seed the join then took 9.5 s, and in two others it passed the check. [Other causes remain](slow-links-delay-results.md).

**Cost.** Two peers with slow links can both hold a transfer, and then slow the history until the closing ends.

**Test.** `TestHistoryLeavesOneFetchSlotPerPeerAndMostOfTheLinkWhileALaterRoundCloses` fails without the limit. It has the three cases of the test that it replaces, whose fetches now stall instead of being counted at the first answer.
