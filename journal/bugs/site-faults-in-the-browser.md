# Pages that show something other than what they say

**Found by** an independent model, using the site in a browser.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| 8 of 14 relays reported and 10 were needed, but the banner spoke only of withheld bridges | The tally stopped at the first shortfall, and the page at the first round | One that costs the round comes first, and each round has its banner | `TestShortfallOfARoleDoesNotHideThatOfTheRound`, `TestBrowserShowsEachRoundAtRiskUnlessACollectorIsDown` |
| A banner blamed the relays while a keeper was down | No relay can enroll then | The site omits shortfalls while a collector is down | The latter |
| Sorted by Change: 0%, -3%, -5%, -3%, +6% | The key was the least change that the interval allows | The key is the shown factor. Bins without one come last, unless they are anomalous | `TestBrowserSortsByTheChangeThatItShows` |
| A surge was "lost in the noise" | See [the weak group](weak-group-is-far-too-low.md) | | `TestBrowserCallsNoSurgeLostInTheNoise` |
| 62 of 170 lost cells looked like traffic | They had a shade, of the hatching's own colour | They have no shade, and a darker hatching | `TestBrowserHatchesEveryLostCellAndLabelsEveryColumn` |
| 14 ports had 7 labels | Labels were thinned as for hours | Only intervals are thinned, and a wide map scrolls | The same |
| A removed key was "included" in rounds that do not list it | A relay with its name and operator stood in | Such a round links to the other key, and does not count | `TestBrowserCreditsNoKeyWithTheRoundsOfItsNamesake` |
| "Later" never reached the latest rounds | The link without `until` was the one that jumps to the relay's round | It has an empty `until` | `TestBrowserReachesTheLatestRoundsFromAnOldExclusion` |
| A keeper gave no cause for its own gap | Only a restart counted, not a pause. The round after any outage had no cause either | A node notices a gap between its steps. That round names the outage before it | `TestGapNamesThisCollectorAfterItsPause`, `TestRoundOfAGapShowsOnlyItsOwnOutage` |
| An old round's cell opened the latest value | Its link kept the page's period | The period ends with the cell's round | `TestBrowserOpensTheValueOfTheCellsOwnRound` |

A year of daily rounds showed no fault, and `TestBrowserShowsAYearOfDailyRounds` now checks its dates, gaps and links.

**Wrong guess.** That the gap followed a restart. Each gap after a restart named the keeper, and that after a pause did not.

**Cost.** A relay that changed its key has two histories, which link to each other. Noisy bins can lead a ranking by change, where they are grey.
