# A log line with a brace excluded a busy relay

**Found by** an independent model, testing [the check for torn lines](buffered-daemon-is-miscounted.md).

**Symptom.** A daemon under `send --continuous` printed `INFO reloaded the options {Port:9001 Exit:true}`, or nested JSON with `NaN`, among its events. With bursts of 40 events the relay was included exactly, and with 50 it was excluded.
So the exclusion also showed that a burst had 2 KiB.

**Cause.** In a backlog of that size, a write to the terminal may have been short. `hasTornLine` then took every line with a `{` that was neither JSON nor a flat object for parts of two writes.

**Fix.** A tear damages an event in one of two ways. It cuts the event, which leaves a brace unmatched in the first torn line. Or it joins the whole event, with its `"type"`, to other text. Only such a line is now a loss.

**What remains** is a line that a tear can produce byte for byte: one with an unmatched brace, or with text around an event, such as `INFO got {"type":"a"}`. One writer's `INFO got `, cut short, and another's event give the same bytes
in the same backlog, and the total would then be wrong. In a smaller backlog that is impossible, so the line only counts as rejected, and the exclusion still shows the burst. That leak is open.
Excluding idle relays too would hide it, but one truncated line would then cost any round, against the promise that it is only rejected, and inclusion would show whether there was one. Standard error, or `--pipe`, avoids both.

**Failed attempt.** Counting braces without regard to strings passed the first part of `{"s":"}{","type":"a"}`, and ignoring a lone `}` passed an event that a line ending in `:}` had cut.
Counting them only outside of strings excluded a relay for one event with an unescaped quotation mark, as an independent model showed.

**Cost.** A lone `}` in a burst now looks torn too.

**Tests.** `TestWholeLogLineWithABraceInABurstIsNotTorn`, `TestEveryInterleavingInAFullTerminalIsTorn`, and `TestLineThatLooksTornHasOneEffectAtAnyBacklog`, which is expected to fail.
