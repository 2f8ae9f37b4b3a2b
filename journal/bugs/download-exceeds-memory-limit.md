# One download takes many times the stated 16 MiB

**Found by** two independent models, testing the figures and large measurements.

**Symptom.** With 125,000 bins and a ratio, one page of `/v1/series` raised a keeper's peak by 191 MiB. `totals.json` and `totals.csv` did the like.

**Cause.** A body held at least a whole round. A view also built the name of every bin, and every value of a ratio.

**Fix.** Every rendered download comes in parts of 1 MiB, also within a round. A part ends with a cursor, and the next one loads the summary again, so a slow client holds no view. Names and ratios are computed per bin.
The same page now raises the peak by 14 MiB, and has the same bytes.

**Not chosen.** Streaming from one view would hold it for as long as each of 512 clients reads.

**Cost.** A download of over 1 MiB has no `Content-Length`, only its first part is cached, and each part parses the summary. A page or a `totals` file that names relays still decodes the whole result, one at a time, and a summary is read whole; the manual says so.

**Stored results** were first left out. One of over 14 MiB then filled the cache for as long as its slowest client read, and every other download got status 503. A result now comes from its file in parts of 1 MiB, which requests share, and keeps its `Content-Length`.
At first only the first part's read checked the file, and an independent model got a corrupt second part after a cached first. Each read now checks all of it, so a result of n MiB costs n passes when it is not cached. Damage after the first part ends that download short of its length, and the node fetches the result again. Fourteen clients that stall in different parts still fill the cache.

**Tests.** `TestLargeRoundIsServedInBoundedPartsWithTheSameBytes`, `TestStalledDownloadOfALargeResultHoldsOnePart`, `TestLargeResultIsServedInPartsWithItsLength`, `TestPartsGiveTheFileAndEachShowsAnyCorruption`.
