# One model of a value for every output

**Problem.** CSV, `totals.json`, the table and the site each derived a value's interval and flags from a statistic with one sigma.
Grouped distinct counts, ratios, quantiles and withheld roles would each have needed four implementations, and the command and the
site already selected rows differently.

**Decision.** `results.Value` is one bin of any kind in one round. The columns and `totals.json` print it raw, and `Figure` scales and
words it for the table and the site. One `SeriesEncoder` serves the command, `/v1/series` and `/statistic.csv`: a page of the second
is a part of the third. With the new features, the two packages still grew from 4,200 to 5,700 lines.

**Time.** `go test ./internal/results -run '^$' -bench CountryYear` has 365 rounds of 8,000 counters and 250 countries, in memory, on
3 cores of a shared AMD EPYC. Timings vary by about 30%. [Performance](../docs/performance.md#reading) has the present figures.

| Change | Case | Before | After |
|---|---|---|---|
| A view builds a statistic on first use | A year's trend of a counter, beside 250 distinct groups | not built; the groups alone take 2.3 s | 0.40 s |
| A collector keeps 100,000 estimates of groups, about 6 MB | A year's trend of distinct clients in a country, after any other | 2.7 s | 0.40 s |

The first profile was a surprise: 44% of parsing a summary went into validating the measurement's one ratio, which listed the bins
of every statistic. What remains is decoding each summary, about 1 ms. A column store would remove it, but would be a second copy of
every result, for pages that a proxy caches anyway. The first such trend after a restart still pays 7 ms per round for the groups.

**Columns.** A distinct count's interval is asymmetric, so `sigma` cannot give it, and `network_low` would claim an extrapolation.
So the rows gained `low` and `high`.

**Caching.** Pages were `no-store`, so a proxy could not protect the quarter of a core that they share. They may now be kept as long
as an open round's frame waits to reload. Behind nginx with `packaging/nginx/kalcount.conf`, the second and third request for a page,
a series and `latest` were hits, and `/v1/rounds` never was.

**The heat map.** The first version left cells that are lost in the noise empty. In the browser, every small country then looked
blocked each night, so they are hatched instead. The second chose its 40 rows by their sums, and the browser test found that a
blocked country vanished on the day of its block. Recent medians now count too.

**Sorting by change** uses the least change that a bin's interval allows. By the plain change, the bins with the most noise would
fill both ends of the ranking.
