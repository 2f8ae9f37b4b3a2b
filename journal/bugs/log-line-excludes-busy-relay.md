# A log line with a brace excluded a busy relay

**Found by** an independent model, testing [the check for torn lines](buffered-daemon-is-miscounted.md).

**Symptom.** A daemon under `send --continuous` printed `INFO reloaded the options {Port:9001 Exit:true}`, or nested JSON with `NaN`, among its events. With bursts of 40 events the relay was included exactly, and with 50 it was excluded.
So the exclusion also showed that a burst had 2 KiB.

**Cause.** In a backlog of that size, a write to the terminal may have been short. `hasTornLine` then took every line with a `{` that was neither JSON nor a flat object for parts of two writes.

**Fix.** A tear damages an event in one of two ways. It cuts the event, which leaves a brace unmatched in the first torn line. Or it joins the whole event, with its `"type"`, to other text. Only such a line is now a loss.

**Second fix.** A tear can produce a line with an unmatched brace, or with text around an event, byte for byte: one writer's `INFO got `, cut short, and another's event give `INFO got {"type":"a"}`.
In a full terminal, an inclusion would then be a wrong total. We first spared such a line in a smaller backlog, so the exclusion still showed the burst. It is now a loss at any backlog, and `send` no longer looks at the size of a read.

**Not chosen.** A transport with atomic writes, such as a pipe or a packet socket, makes C, Python and Perl buffer, which gives wrong totals unnoticed. They flush lines only to a terminal, and Linux can end any write to one early at a signal.
Waiting for the torn write's rest as evidence misses a writer that drops it.

**Failed attempt.** Counting braces without regard to strings passed the first part of `{"s":"}{","type":"a"}`, and ignoring a lone `}` passed an event that a line ending in `:}` had cut.
Counting them only outside of strings excluded a relay for one event with an unescaped quotation mark, as an independent model showed, and later for a nested or spaced one.
A line that starts with a key but not with a valid object, and whose first brace closes at its end, is therefore whole whatever its strings hold. An event of over 256 KiB looked torn too, because `send` had cut it. It now keeps the braces of the rest.

**Cost.** A daemon that prints such a line to its standard output, even a lone `}` or one truncated event, loses the round, also if it is idle. The exclusion shows that it has printed one. `send` names the cause at the first such line, and standard error or `--pipe` avoids it.

**Tests.** `TestLineThatLooksTornHasOneEffectAtAnyBacklog`, `TestWholeLogLineWithABraceInABurstIsNotTorn`, `TestEveryInterleavingInAFullTerminalIsTorn`, `TestOverlongLineIsTornOnlyIfItMayEndWithAnotherEvent`.
The first replaces a test of a full terminal alone. Another model made `hasTornLine` return false, and it failed at both backlogs.
