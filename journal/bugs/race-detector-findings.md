# What the race detector finds

**Found by** an independent model, reading the code with a `-race` build. Another model repeated its runs.

| Finding | Now |
|---|---|
| `RoundKeys.Add` writes each audit share into its argument, and a test passed one slice from eight goroutines | It writes only if there is a share. Its one caller, `computeTags`, builds a new slice each time. CI runs the package with `-race`. |
| One round expired on two cores, while no node asked for consent for 11 s | Not repeated. Overload explains it, but so would a coordinator that answers polls without progress. |
| A test of `daemon` changed a configuration that a goroutine of an ended run had read | The test takes a copy. The product changes no configuration after a start. |
| A test of `confine` shared one buffer between its threads | Each has its own. |

**Real processes.** A `-race` build with three nodes per collector ran for 120 s, with readers, 12 approvals and 10 restarts. It published 7 exact rounds, without a race. Such a build needs `GORACE=atexit_sleep_ms=0`.

**Not covered.** The roles' own tests run on one goroutine, except for a few concurrent ones, which pass with `-race`. The tests of `web` did not end within 9 minutes with it on three busy cores. CI runs neither group, nor real processes, with `-race`.
