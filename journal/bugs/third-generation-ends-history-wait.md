# A further successor ended the wait for the earlier rounds

**Found by** an independent model, testing recent fixes.

**How it showed.** A wholly new second generation [waited for the first one's rounds](round-list-awaits-departed-collectors.md), and then removed a keeper. From the third generation's start, every collector listed the rounds without the earlier ones, and answered 404 for a published one, even after its holder was restored.

**Cause.** A node compared only the present generation with its predecessor, and polled no older one. A collector that had stayed ended the wait, although it lacked the history too.

**Fix.** A node that lacks the history tests every transition of the chain. If no collector stayed in one, and the node has started without a round from before it, it polls the generation before it. It waits until a collector of the latest such generation, or of a later one, has supplied the history. A node that starts with such a round, or has a present peer with the history, waits for no departed collector. A first attempt changed only the wait, which then did not end at the holder's return.

**Cost.** A successor no longer ends the wait if the earlier rounds are gone for good. A holder whose backup precedes the successor supplies the results, but the list needs `network install` there. If every collector was replaced before the network's first round, and all are later restored at once, they wait in any later generation, as they did in the second: an empty history looks like a lost one. Until a new node has the history, it polls the addresses of those generations and accepts valid evidence from their keys.

**Test.** `TestFurtherSuccessorDoesNotEndTheWaitForEarlierRounds`, `TestThirdGenerationDoesNotEndTheWaitForTheFirst`. `TestThirdGenerationWithTheHistoryDoesNotAwaitTheFirst` limits the cost, and `TestFirstGenerationDoesNotEndTheWaitForTheSecond` the collectors that end the wait.
