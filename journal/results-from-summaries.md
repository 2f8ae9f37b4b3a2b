# Time series come from summaries

**Problem.** A result names every relay and holds a vector from each keeper. At 6,500 relays, 6 keepers and the default
measurement it has 1,201,127 bytes, so ten years are 4.4 GB, of which a time series needs the totals alone.

**Options.** Both are built, and `go test ./internal/results -run '^$' -bench Decade -cpu 2` times them with client and
collector in one process and the ledger in memory. The machine (AMD EPYC) was shared, so single timings vary by about 30%.

| | bytes per round | one year as CSV, 2 cores | a forgery needs |
|---|---|---|---|
| whole results (`--verify-full`) | 1,201,127 | 2.8 s | every collector's signature |
| summaries with receipts | 23,985 | 0.26 s | a majority of keepers |

**Decision.** A series uses summaries: 50 times fewer bytes and 11 times less time, and neither grows with the roster. A
majority of receipts is also what makes a round published. One round is always verified in full, since that costs 8 ms.

**Output.** Ten years are 7 million rows: 978 MB of CSV or 1.8 GB of JSON. Sixteen rounds are fetched, verified and
formatted at once and written in order, so memory does not depend on the range. The cells that a statistic's rows share
are encoded once.

| change, ten years on 2 cores, median of 3 | before | after |
|---|---|---|
| CSV: format the scaled estimate as an integer, not as a float | 2.80 s | 1.87 s |
| table: select the 12 largest bins without a full sort, and reuse the number printer (measured together) | 3.27 s | 1.80 s |

The largest remaining costs in the profile are Ed25519 (6 receipts a round) and CBOR decoding. Checking only a majority of
the receipts would save a third of the former, but would accept a summary with a corrupt receipt, so it was not done.

**Missing days.** `/v1/rounds` omits a round that never got a descriptor, and a silent hole in a CSV reads as a shorter
month. The client fills each hole with rounds of the preceding round's duration. Before the first round it writes one row
per day instead: with the 20-second rounds of a test network, one day would otherwise be 4,320 rows.
