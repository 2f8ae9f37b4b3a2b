# Fixed resources for public requests

**Problem.** Anyone can reach the API and the site, and they run in the process that must finish the round within
256 MiB. A result has 1.2 MB and a chart of 365 rounds takes 100 to 150 ms, so 512 unconstrained connections could hold
600 MB and keep every core busy.

**Options.**

| option | why not, or why |
|---|---|
| Limit concurrent requests alone | A limit low enough for memory (about 13 results in 16 MiB) lets 13 slow clients block everyone, even for the same result. Not built. |
| Render static files at publication | Bins and periods multiply into thousands of pages, and open rounds still need a live page. Not built. |
| One cache that also accounts for bodies being sent, two workers, and a token bucket of processing time | Chosen. Any number of clients share one copy of a body, and pages do not queue ahead of results. |

Cache keys contain a hash of the list of rounds instead of a lifetime, so a client that polls sees a publication at once.

**Measurement.** A separate process requested random results, totals, round pages and 365-round charts for 40 seconds from
a handler with 3,650 rounds of 6,500 relays. The handler's process had 26 MB resident before the load. It was a one-off
script; `internal/web/limits_test.go` checks the same limits on a simulated clock.

| version | connections | peak resident | sustained CPU |
|---|---|---|---|
| first | 256 | 158 MB | 0.35 cores |
| a queued request keeps no list of rounds | 500 | 102 MB | 0.39 cores |

The first version was wrong about what a request holds: it bounded the bodies, but each queued page kept its own 230 KB copy of
the list of rounds. CPU exceeds the budget of 0.25 cores, which times only the handler's goroutine and so omits the
garbage collector's threads.

**Not solved.** One client can exhaust the budget, and others then get status 503. Fairness needs client addresses, which
mean little behind an anonymity network or a proxy.
