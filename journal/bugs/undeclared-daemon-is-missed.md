# A second daemon that is not declared and has never connected is missed

**Verdict: a [proven limit](../../docs/threat-model.md#proven-limits)**, checked by a model that did not write the proof. The second daemon changes no input of any party, and the execution without it has no fault. A second check found that this also covers a daemon whose only trace was in the memory of a relay that [could neither store nor send it](read-only-disk-forgets-late-source.md).

**Narrowed** by [event protocol 2](../event-streams.md). A second daemon that writes a run file, or delivers a heartbeat of the round, costs the round. One that does neither is still missed. The rest of this entry describes event protocol 1.

Found by an independent model, reproducing the known limits.

**How it showed.** With `source_count` unset, one daemon covers the round and another has a wrong socket path. The relay is included without the second.

**Cause: two executions.** In one, the second daemon runs and talks to nobody. In the other, it does not exist. The relay and the collectors get the same inputs, and must include the second.

**Tried.** The learned number now [outlives the state directory](source-count-lost-with-state.md). It also [outlives a change of the configuration](mode-switch-forgets-daemon.md), and a daemon with the right path that cannot connect leaves a run file. Requiring `source_count` would only turn the omission into a false statement.

**Cost.** None beyond that of the linked fixes.

**Test.** `TestUndeclaredDaemonThatNeverConnectsIsMissing`.
