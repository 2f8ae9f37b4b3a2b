# Design review of the changes for speed and scale

> This review covers v0.1.0.

A model that wrote none of the code read the product's changes from 17c7b31 to 221e38c, and the whole of `transport` and `daemon`. It did
not read the added tests outside `transport`. All findings are model-labelled.

## Defects

| Finding | Evidence | Change |
|---|---|---|
| A relay accepted any message of up to 257 MiB from a tally, and decoding multiplies that. | A status of 4.2 MB with empty signatures decoded to 101 MB, so the limit allowed 6.5 GB (derived). | A relay takes three kinds of response, of 64 MiB and 512 elements per list. |
| `metrics_listen` had no share of the open file limit. | With a limit of 64, the reserve is 32, of which a tally uses 21 to 24. | One function of the daemon divides the limit. |
| Each resumption computed the poll schedule, under the ledger's mutex. | Reading only. The gain was not measured. | A schedule is reused for 50 ms. |
| The test network and the test harness reserved overlapping blocks of ports. | A tally failed to listen on port 10,100, the reservation of the harness's first block. | Separate ranges. |

A limit on a response's size alone was rejected: five descriptors of the largest measurement need tens of MiB, and 24 times that is over 1 GB.
The limit on lists does not reach into a descriptor's body, a byte string that is decoded later.

Tracing each path of a suspension, a resumption and an eviction showed no leak of a socket, slot or goroutine, and no race.

## The relay's trusted code

The transport's server shared a package with its client, so it counted as the relay's. It is now `transport/peerserver`, which only programs may
import, and both ends use `transport/wire`. The split took the count from 16,053 lines to 14,886. Its price is that `wire` exports names that were private.

`BenchmarkReportBurst` with 400 relays and 4 threads on a loaded machine, alternated three times:

| CPU time per report | Before | After |
|---|---|---|
| Held connection | 143 to 155 us | 144 to 158 us |
| Suspended connection | 329 to 349 us | 292 to 333 us |

The count still includes code that no relay runs: the operator commands in `cmd/kalcount`, results and proposals in `protocol`, the key worker,
the keeper's `mask.Accumulator` and batch verification. Moving only the last two would change nothing, because `worker` and `protocol` import them.

## Left as it is

- `deadcode` finds no function that neither a program nor a test reaches. `Seed.Expand` serves only tests and the benchmark, as the plain definition of a mask.
- The longest function outside tests has 54 lines. The passages that are most alike are imports, struct fields and command definitions.
- The relay's roofline charges an expansion and an addition per mask, whereas the relay now adds the key stream in place.
