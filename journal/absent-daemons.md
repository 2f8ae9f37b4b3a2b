# A daemon's goodbye covers only its own round

## Problem

A goodbye declared all later time empty. A daemon that stopped cleanly, and came back with a wrong socket path or group, left its relay included with
zeros in every later round. Totals were low, `coverage` counted the relay's weight, and the result verified. Only that relay's `status` warned, and the
daemon's client logged nothing.

The relay cannot tell that daemon from a source that runs only when it has events, such as `kalcount send` in a hook. For such a source, a round without a
connection is a true zero. Excluding the relay by name would publish that zero, without noise.

## Options

All but the last were rejected by argument and not built.

| Option | Outcome |
|---|---|
| Exclude a relay from every round without a source | It publishes one bit per round about each occasional source. Networks that rely on `kalcount send /dev/null`, as documented, would fall below the minimum number of relays after one round. |
| A field in `hello` that marks a daemon | Existing daemons and `tail -f \| kalcount send` would stay wrong. As a default of the Go client, it would give short Go programs the leak above. |
| A field that marks an occasional source | Every existing one would get the leak. |
| A relay option | The default would stay wrong. |
| A daemon is a source that ran for a whole round | With rounds of a day it misses a daemon that ran for hours. With rounds of seconds it matches `kalcount send`, which waits up to 1.5 rounds for the first. |
| A daemon is a source that ran for 600 ticks | Chosen. |

The rule uses the source's first tick and cursor, which the checkpoint already holds. It needs no change of any format, and applies to sources of every release
and language. A file takes `kalcount send` 600 s only with about 1.7 billion events (derived from [its rate](event-ticks.md#buffer-size-bounds-throughput)).

The relay remembers an ended daemon until a later round has a source. A short run in the daemon's last round, such as a failed restart, does not lift the rule.
One in a later round does, as on a new relay: otherwise a relay that moved to occasional sources would leak in every round, instead of once.
`kalcount send` takes a new source ID every 5 minutes while it waits for its relay to count, which can take a day. Every minute was too often: with `checkpoint_interval`, 30 renewals in an enroll window used up the next round's epochs, and a clean restart then lost it.

## Checks

Eight relay processes ran rounds of 20 s. Two had a source for 610 s, and six got `/dev/null` once. After the two sources ended, the relay of the previous release stayed
included. The one with this rule was excluded as `no_report`, and `coverage` fell from 1 to 0.875, until it got `/dev/null` too.

`internal/relay/source_test.go` tests the rule. The simulation has no fault in which a daemon stays away.

## Limits

- The round in which the daemon ends is included. A clean restart must not cost a round, and the relay cannot tell it from a restart that fails to connect.
- A relay whose daemon is really off is now excluded, although its zeros were true. It counts against `min_included_fraction` like a relay that is down.
- Nothing changes for a daemon that never ran for 10 minutes, or on a relay with a second source.
- An occasional source that does run for 10 minutes gets the leak above, until its next run.
