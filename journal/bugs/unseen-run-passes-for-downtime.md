# A daemon's run that never reached its relay passed for downtime

Found by an independent model, reproducing the manual's limits.

**How it showed.** In a reboot, the daemon started before the relay, took traffic, and crashed. The relay saw a gap within `max_source_gap`, and was included with a sixth of its count.

**Cause.** Only the socket told the relay of a source.

**Fix.** The relay creates a run directory beside its socket. A source that cannot connect syncs an empty file there, named by its ID and start, before `Open` returns. The relay lists the directory once a second and before it seals,
and takes an unknown ID for a source that has just disconnected without a goodbye. The file depends on no event, so neither does the exclusion.

**Wrong guess.** Listing only at the start and before the seal dated a run's end at the seal, which cost the next round too.

**Cost.** One fsync per outage at a source, and one listing a second at the relay. A daemon that starts and stops while its relay is down now costs the round in which the relay returns, also if it had no event.

**Remainder.** [A wrong socket path](run-with-wrong-socket-path.md).

**Tests.** `TestRecordedRunThatNeverConnectsIsACrash`, `TestRunIsRecordedUntilTheRelayKnowsIt`.

**Second find,** from an independent model's lead. The Python `Source` tried to connect only at its caller's first `await`, so a crash before that left no file. It now [connects and creates the file](python-startup-blocks-other-source.md) before it returns.
