# What a relay writes in an ordinary round

A relay now [saves every report before it sends it](bugs/report-not-saved.md), and [updates its files in place](relay-state-files.md). That replaces the choices below.

## The report

The starting design saves the report before it sends it. With 6,500 relays on one disk that is 585 MB and 13,000 fsyncs in the
report burst: the phase took 3.15 s, and 0.34 to 0.40 s without the write.

| Option | Report phase | What a crash between seal and outcome costs |
|---|---|---|
| Save, then send (built first) | 3.15 s | Nothing |
| Send, then save at once | Not built: the writes would still overlap the burst, or the keepers' writes at the deadline | The round, if it comes before both |
| Save only when overdue or at a clean stop (chosen) | 0.34 to 0.40 s | The relay's round, if the report is unconfirmed, or if the tally then loses its disk too |

The write is not needed for safety: a process makes at most one report from a vector, and a crash destroys the vector. A crash at
any other moment of the day already excludes the relay by name, so the exposure grows by the milliseconds until confirmation.
The second case needs two faults within two grace periods. Longer trouble triggers the write. A tally that is down at the round's end delays the seal itself,
which needs [its time](clock-error.md), so a crash in that outage costs the round.
On a relay's own disk the write would cost about a millisecond, so this mostly matters where many relays share a machine.

## The schedule

A system-wide profile showed all 32 cores busy for a second, one second after each round boundary: about 28 core-seconds,
more than all of the relays' cryptography. Each relay was replacing a file to record that the round had started, and ext4 was
searching for a free inode among recently deleted ones. No phase timing covered it.

| Attempt | Outcome |
|---|---|
| Skip the write for a new descriptor, and let the next round's first tick save it | Halved the writes, but the file's size then showed when the first tick had come. The erasure test's comparison of a busy and an idle relay caught it. Reverted. |
| Append the whole schedule to a log | With the shared collections of [layer-erasure.md](layer-erasure.md), relay CPU in a 20 s round fell from 23.3 to 14.2 ms. The same test caught the same dependence in the log's size. |
| Descriptors in one log, chosen by the clock alone, and started rounds in another | Two appends per round, and neither size depends on a source. |
| Only the descriptors' log (chosen) | One append per round. [Fencing](fencing.md) needs no record of a round's start. |

## What is left

Profile of relays with one process each and no events, per round, on a busy machine: creating the layer 4.7 ms, the runtime's
monitor thread 2.5, page faults 2.5 (partly inside the other items), returning memory 1.4, the two appends 1.1, the descriptor 0.9,
sending 0.9 and collection 0.9. The same layer takes 2.0 ms in a loop; once a round it runs on cold caches and fresh pages. A larger
`GOGC` would save faults in rounds of seconds, but not in rounds of a day, where the runtime returns the memory anyway.

## One way to write a file

Each of the four kinds of file had its own functions to prepare, start, repeat and flush a write. A `stateFile` now has one function that copies its content, and the rest is shared. A clean stop therefore also flushes the consents.

`migrate` gives up the started rounds and unverified reports of event protocol 1, so the relay reads one format. That added 75 lines there, and removed about 25 from the relay.
