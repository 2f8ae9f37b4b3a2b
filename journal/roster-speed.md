# Speed of the roster's commands

## Problem

At 250,000 relays, each command that reads a roster took 3 to 15 s, and the goal is 1.5 s. [Performance](../docs/performance.md#large-rosters) has the input and the present figures.

## What the code and the profiles showed

| Cause | Change |
|---|---|
| A comparison built a map of properties for every relay, and encoded both as JSON | It walks the two sorted lists, and formats only the relays that differ. A summary stops formatting after 41 |
| An edit parsed the file three times: to read it, to check its own output, and to check what it replaces | The second is needed only with comments or extra columns, and the third only for another file |
| Each row's flags went through a regular expression, and each name through Unicode normalization | Each different cell of roles is parsed once, and plain ASCII needs no normalization |
| Maps of keys, operators and names | `indexEqualKeys` sorts their hashes, 8 bytes per relay, and compares only keys of equal hashes |
| Names and operators were parts of their rows' text, in the file's order | They are copied side by side in the roster's order |
| `plan` computed the thresholds once per outage | Once |
| The summary sorted all operators to list five | It keeps the five largest |

Two files, the two checks for duplicates, and the two summaries are processed concurrently.

I expected the first three changes to suffice. After them, import, add, remove, weights, compare and plan together took 19 s of CPU time, of which 4.7 s were the two maps of validation: nearly every lookup missed the cache.
The sorted hashes, the packed names and the single thresholds brought that to 11 s, and from 17 s to 7 s elapsed. I did not time those three separately. The last row, with the limit of 41, took `approve` of changed weights from 5.0 s to 3.0 s.

## Result

These are seconds on 3 cores of a machine with a load average of 45 to 100. The old code has two runs, and the new code three. Their output and files are identical, except for unrelated lines of `plan`.

| | import | add | remove | weights | compare | plan | approve, all relays new | approve, all weights new |
|---|---|---|---|---|---|---|---|---|
| Before | 9.7 to 10.2 | 11.0 to 12.0 | 9.7 to 9.8 | 14.1 to 15.1 | 9.8 to 10.2 | 3.1 | 7.8 to 8.1 | 13.5 to 14.2 |
| After | 2.5 to 2.7 | 2.0 to 2.4 | 1.6 to 2.0 | 2.5 to 2.9 | 1.3 to 2.0 | 1.4 to 1.7 | 1.7 to 1.9 | 2.8 to 3.3 |

**The goal is missed on that machine.** No quiet machine was measured.

## What remains

One parse takes about 0.7 s, for 40% in the CSV reader and the cells, and the rest in validation. `weights` and `approve` need two. A quarter of the CPU time is in the kernel, mostly for new pages, so `GOGC=400` was slower: 2.7 s against 2.5 s.
Reading 32 MB and hashing it would take about 0.1 s. To come near that, the rows would have to be parsed in parallel, which quoted line breaks complicate, and an edit would have to validate only what it changes.

## On an idle machine

The benchmark's part `rosters` now times these commands. The gains are from profiles of `weights` on 3 cores of a busy machine.

| Change | Gain by itself |
|---|---|
| `indexEqualKeys` uses open addressing with 8 bytes per slot, in place of the sort | 394 to 197 ms of CPU time |
| A file is read into a buffer of its size, and not copied unless it may have a byte order mark | 213 to 66 ms |
| An edit's comparison runs beside its encoding | Up to the 240 ms of the encoding; the main goroutine fell from 2.22 to 1.76 s with all three |
| The median weights are computed only if a relay needs them | 93 ms |
| `approve` parses the previous file beside the new one | Expected 0.7 s. On 32 idle cores, 1.67 to 2.20 s became 1.53 to 1.75, in separate series. |

Six of the eight commands now meet the goal in the median. **`weights` misses it with 1.57 s, and `approve` of all weights with 1.70.** Each handles two files, whose rows are still parsed on one goroutine.
With 4 cores, beside nine other networks and on a host that withheld CPU time, those two took 2.0 to 2.4 s, and `import` 1.4 to 2.2.
