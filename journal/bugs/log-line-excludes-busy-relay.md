# Open: a log line with a brace excludes a busy relay

**Found by** an independent model, testing [the check for torn lines](buffered-daemon-is-miscounted.md).

**Symptom.** A daemon under `send --continuous` prints `INFO reloaded the options {Port:9001 Exit:true}`, or nested JSON with `NaN`, among its events. With bursts of 40 events the relay is included exactly, and with 50 it is excluded.
So the exclusion also shows that a burst had 2 KiB.

**Cause.** In a backlog of that size, a write to the terminal may have been short. `hasTornLine` then takes a line with a `{` that is neither JSON nor a flat object for parts of two writes.

**Not built.** A narrower pattern could pass a line that has swallowed an event, which is a wrong total. Applying the check to every read would remove the dependence on load, but exclude idle relays too.

**What to do.** Log to standard error, or pass `--pipe` if the daemon flushes each event.

**Test.** `TestWholeLogLineWithABraceInABurstIsNotTorn`, expected to fail.
