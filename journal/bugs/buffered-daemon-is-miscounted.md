# `send --continuous` vouches for events that its daemon holds back

**Found by** three independent models, reviewing the caveats, reproducing users' reports and testing the clients.

**Symptom.** A Python daemon that used plain `print` was included with 0 of 80 events in two rounds. One with stdio's buffer gave 0, 57 and 0 in place of 24 each.
One that flushed its events without newlines was included with zero for ever, from the first second with two events on.

**Cause.** `send` chose the pipe that makes runtimes buffer, and then wrote heartbeats for events that it had not seen, even while it held the start of one.

**Fix.** A command's output is a raw pseudo-terminal, on which those runtimes flush each line. `send` reads it until it is empty before each heartbeat, and removes escape sequences, which valid JSON cannot have.
In both forms, no heartbeat is written while an incomplete line is over 0.5 s old. The relay then sees a stall: it counts exactly, or excludes. After 15 minutes the line is erased as a loss.

**Failed attempt.** An independent model showed that the terminal lost events which a pipe had counted: 199,972 of 200,000, with four workers that handle a timer's signal. A write to a full terminal can be short, and another
process then writes before the rest. Nothing makes it atomic, and joining the parts would be a guess. So a line that has a `{` and is not JSON is now a loss, if it came in a backlog of 2 KiB or more, and is not a flat object.
`--pipe` gives such a daemon its exact count, and its speed, back. It is off by default, because a pipe's buffering goes unnoticed.

**Not chosen.** `NO_COLOR` changes the daemon's environment, and not every program obeys it. Declaring a loss at a stale line would cost the round of a daemon that is merely paused within a write.

**Cost.** A terminal is slower than a pipe: with the relay on one core, 1.3 million events a second in place of 3.5, below the target of 3. It also holds less, so the daemon blocks sooner while `send` is paused. `send` needs `/dev/ptmx`, and two small modules.
A daemon that chooses another format for a terminal must be configured. A buffer of whole lines in the daemon itself, or behind a plain pipe, looks like an idle daemon, and remains undetected.

**Tests.** `TestDaemonWithDefaultBufferingIsCountedWhileItRuns`, `TestNoHeartbeatPassesAnEventWhoseEndIsHeldBack`, `TestLineThatLooksTornHasOneEffectAtAnyBacklog`, `TestEveryInterleavingInAFullTerminalIsTorn`, `TestEscapeSequencesAreRemovedForEveryReadSize`.
