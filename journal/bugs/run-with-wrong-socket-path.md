# A daemon's run with a wrong socket path passes for downtime

**Verdict: a [proven limit](../../docs/threat-model.md#proven-limits)**, checked by a model that did not write the proof. The run changes neither the run file nor the socket, so it equals a clean restart, which must keep the round within `max_source_gap`. A longer run excludes the relay.

**Narrowed** by [event protocol 2](../event-streams.md). A wrong log path breaks the chain of runs. A run with a wrong socket path has no run file either, and still passes for downtime, up to `max_source_gap`. The rest of this entry describes event protocol 1.

Found by an independent model, reproducing the manual's limits.

**How it shows.** A daemon is restarted with a wrong socket path, takes traffic for less than `max_source_gap`, and is restarted with the right one. The relay is included without that traffic.
The same holds for a run that crashes before it connects, if it cannot write to the [run directory](unseen-run-passes-for-downtime.md) or follows the rules of a release.

**Cause.** The socket's path is the run's only link to its relay, for connections and for the run directory.

**Why no rule helps.** Take a machine with relays A and B, where B is not installed yet. In one execution A's daemon is down for a minute, while B's daemon runs with B's path and is killed.
In the other, A's daemon runs for that minute with B's path, by mistake. Every process makes the same system calls, so no record anywhere tells them apart. The first is a clean restart that must keep A's round.

That holds for today's interface, in which the path alone names the relay. A source that had to name its relay's key too could leave a record in one place per machine, which would break every existing source.

**Tried.** The run directory, which ends the cases with the right path. A record per user, which the next run would find, was rejected: one mistyped path, or one other relay's daemon, would cost a round of every relay of that user.
Making `Open` fail without a run directory would stop only a daemon that exits on that error, and also each daemon that starts before its relay's first run. A daemon that goes on leaves the relay with the same inputs as before.

**What an operator can do.** The source logs that it cannot connect. A smaller `max_source_gap` bounds the error.

**Cost.** None beyond that of the run directory.

**Test.** `TestUnrecordedRunCountsAsDowntime`.
