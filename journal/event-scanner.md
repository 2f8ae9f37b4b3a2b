# Reading events: a purpose-written JSON scanner

> **Partly replaced.** An event that lacks a field now also counts in `rejected_events`, and a total that has wrapped below zero is published as [implausible](implausible-totals.md).

## Problem

A relay should take 2 million events per second through its socket on one core, which is 500 ns each; the aim for parsing and counting
was 150 ns. It must also refuse malformed lines, allocate nothing, and leave no copy of a client identifier in memory. The fields come from
the measurement file, so generated code for a fixed struct is no option.

## Method

16,384 different random events, default measurement (1,932 counters; a stream feeds 7 statistics, 5 of them binned). AMD EPYC VM, Go 1.26,
with other work running: one binary varied by a factor of two between runs. Figures are the median and minimum of 30 interleaved runs, in ns.
`BenchmarkReadStream` and `BenchmarkCountEvent` are in `internal/event`. The three third-party readers ran in a scratch copy of the module,
to keep them out of `go.mod`.

## Options: reading the four fields of a stream event, no counting

| reader | median | minimum | allocations | other findings |
|---|---|---|---|---|
| `encoding/json` into a map | 3,030 | 2,592 | 21 | copies identifiers to the heap |
| tidwall/gjson 1.21, `Valid` and `ForEach` | 610 | 376 | 2 | |
| valyala/fastjson 1.6.10 | 344 | 189 | 0 | its reusable parser keeps a copy of the last line |
| buger/jsonparser 1.6.1, `ObjectEach` | 260 | 232 | 0 | accepted `{"a":1,}`, `{"a":01}`, `{"a":[1 2]}` and `{"a":1} x` |
| own scanner | 119 | 101 | 0 | |

The own scanner is twice as fast as the best library, and the only reader here that validates, allocates nothing and copies nothing. It
records offsets into the line. Its cost is code that we must keep right, so `FuzzCountEventMatchesReference` compares whole outcomes with a
reference built on `encoding/json`, `math/big` and `net/netip`. About 1.5 million inputs found no difference.

IP addresses have their own parser for the same reason: `netip.ParseAddr` takes a string and puts any other identifier into an error on the
heap. `FuzzParseAddressMatchesNetip` ran 1.5 million inputs.

## Attempts, whole `CountEvent`: median (minimum)

| version | stream | connection | circuit | mix of 53, 4 and 43% |
|---|---|---|---|---|
| first: strings 8 bytes at a time, branch-free binary search | 343 (260) | 187 (108) | 85 (73) | 248 (199) |
| + known keys matched as two masked words | 284 (226) | 181 (159) | 75 (57) | 227 (110) |
| + ordinary binary search (kept) | 283 (180) | 176 (118) | 73 (68) | 206 (108) |

The branch-free search was a wrong guess. Ports were expected to mispredict, but it measured no better than the plain loop, which is simpler.

The 150 ns aim is missed at the median on the development machine and met only in its least loaded runs. Of a stream's 283 ns, reading takes about 119,
and the rest is checks and five bin searches. A statistic now takes the bin of its predecessor if their filters, groupings and intervals are equal, which leaves three. In five alternating runs on a saturated machine, a stream fell from 353 to 264 ns and the mix from 257 to 198. The branch-free search, tried again, gave 297 and 245.
A table indexed by port was not built: at 2 bytes per port it is 128 KiB per statistic, to be filled every round.

## What a missing field means

An absent or `null` field adds nothing to the statistics that need it, and the event counts in all others.

| option | a new statistic on a field that sources do not send yet | a misspelled field name |
|---|---|---|
| reject the line (built first) | every statistic of that event type loses all events | the same loss, shown in `rejected_events` |
| reject the line, warn in `approve` and beside the results (built second) | the same loss, with a warning | the same |
| add nothing (chosen) | only the new statistic stays near zero | only the statistics on that field are too low, with no error |

The first rule was meant to keep a misspelled `bytes_read` from becoming a plausible, wrong total. It overlooked that the measurement
changes without a release of the sources: adding one statistic emptied totals that had been right, under default settings, and a warning
does not restore a round's events. The cost of the chosen rule is the case that the first one guarded against: a sum of two fields of which
one is misspelled is plausible and too low. `kalcount approve` names each newly required field, which exposes a misspelling in the
measurement but not one in a source.

The relay therefore warns the source, which is the only party that may learn of single events. Released sources fail on an unknown reply, so
`hello` must ask for it. The relay remembers a warning only until the tick ends: a longer memory would show whoever seizes it that such an event
occurred. Rejecting near misses such as `bytesRead` was not built, because the released manual promises that unknown fields are ignored.

The Go client at first asked only with `OnWarning`, because a library has no log of its own. That left the default silent, so it now logs through `log/slog`,
and rejections too, because the noise of `rejected_events` hides a single relay's. The log is the daemon's, so the relay still stores nothing about events. An entry
per event would be an unmasked count, so each cause appears once, without its tick, its index or the byte offset of a syntax error. Its timestamp still shows
one defective event.

A misspelled type lowers a total in the same way. A warning for every unused type would fire in each correct daemon that sends more than is measured, and since a
cause may not quote the event, it would hide the real one. The relay warns only of a type that is close to a used one, and names the used one.

An absent `group_by` field with classes or values counts in `other`, so the total over the bins stays right. Each other bin is too low, so it gets a warning too. A histogram has no such bin and
skips the event. A value of a wrong type or out of range, and a missing `type`, still reject the line: they show a defective source, not an older one.

## Totals of 2^63 and more

Since format 3, [overflow words](bugs/total-wraps.md) detect every such total.

A total from 2^63 to 2^64 reads as negative and gives no result. A larger one wraps and can be published. That takes 65,536 values of 2^48, or 18 EB.

| option | outcome |
|---|---|
| the relay keeps its running total, or excludes itself past a limit | a side count |
| a second, masked word per counter for the high bits | detects every wrap, but changes the vector, which version 1 fixes |
| a limit per tick that no network can wrap: 2^63 / (86,400 ticks x 6,500 relays) = 1.6e10 | rejects single values that the manual accepts |
| reject a line that takes a counter to 2^63 within one tick (chosen) | uses only the open tick, and rejects nothing that could have been published right |

The chosen rule exposes a source that floods its relay with huge values, through its errors and `rejected_events`. It does not see a wrap that builds up
over many ticks or relays. `BenchmarkCountEvent` showed no difference above the noise of a loaded machine.

Honest sources can get there: 213,504 users who are each connected for a day add 2^64 to a sum of nanoseconds, whose `user_bound` of 8.64e13 is valid. No file states
the number of users, but `expected_total` is at most 1e18, an eighteenth of 2^64. So `approve` requires it from a `user_bound` of 2^39 on, at which 2^24 users, eight times
Kalvane's, reach 2^63. A lower limit on `user_bound` itself would refuse safe statistics of small networks, and a check in the nodes would make approved files and
stored descriptors invalid. `plan` only warns, because its prediction of the noise is still right.
