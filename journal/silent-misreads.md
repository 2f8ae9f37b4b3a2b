# Input and output that dropped something silently

Each of these answered another question than the one asked, with a successful status. Each now has one rule in one place.

| Fault | Rule | Rejected |
|---|---|---|
| `--config a --config b` installed at b only | A wrapper around every flag that holds no list refuses a second, different value | Running the command once per value: a failure at the second node leaves half a change |
| `bin=ir&bin=ru` gave one bin, and `from=` was ignored | Each route declares its parameters, and anything else is status 400 | Tolerating unknown parameters on pages, for tracking links: `/statistic?...&from=` misleads as much as the CSV |
| `privacy.Epsilon = 9` overrode `epsilon` | The walk that resolves keys to fields also compares spellings | Extending the separate check, which could not tell a struct's keys from a user's class names |
| `"xa"` counted in `other`: 15,000 for a true 30,000 | Trim, match exactly, then match in lower case | A warning: the total stays wrong, and only the daemon's log shows it |
| `/statistic.csv` gave 3 of 34 rounds | It is sent in parts of 1 MiB or 256 rounds, each of which queues for a worker | A `Link` header, which neither `read.csv` nor a browser's download shows; an error, which leaves the site without a download |
| A download failed after 300 s at 44 KiB/s | A request times out when it receives under 64 KiB in a minute | A deadline from the size at 32 KiB/s: 16 summaries share one link |
| A series failed at the first status 429 | Retry until nothing has succeeded for 30 s and two retries | A budget of 30 s per request fails at once for `Retry-After: 60`. Without the two retries, requests that woke together gave up before the admitted one had finished. |

**Cost of folding.** `go test ./internal/event -bench StringValue`, 10,000 listed strings, one run on a shared machine: 191 ns for an exact match,
232 ns in another letter case, and 274 ns for an unlisted value. None allocates.

**A part that fails** cannot change the status any more. The server aborts the connection, but a proxy that speaks HTTP/1.0 would take that for the
end. So it first writes an unclosed quote, at which CSV parsers stop.

**The column `definition`** is per bin, so that a new country changes only `other`. It leaves out the noise, which `sigma` states. It includes the scope,
because a roster's first record moves every estimate while the traffic stays the same.
