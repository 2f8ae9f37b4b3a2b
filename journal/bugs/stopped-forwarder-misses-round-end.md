# A forwarder that is stopped until after the report leaves its daemon's last events out (open)

**Found by** an independent model, testing the fixes to `send`.

**How it showed.** `send --continuous` ended with its first daemon 2.5 s before a round's end. A second daemon wrote to the FIFO from 1.5 s before the end, and the next `send` started after the relay's seal. The relay was included with 142 of 153 events. A follower of a required log did the same.

**Cause.** The next `send` declares its backlog, which costs every round that is not sealed. The relay seals a round a few seconds after its end, and takes the time since a goodbye for a gap.

**Two executions.** In one, the daemon has stopped with `send`, as at a reboot. In the other it has written since. The relay gets the same bytes until `send` returns, which may be after the report deadline, and it must report the first.

**Fix.** None. Holding the report until `send` returns or the deadline nears would narrow the case. It was not tried: every relay that is down at a round's end would delay the result, and one that goes down with its daemon would lose its round.

**Cost.** The missing events are those of at most `max_source_gap`.

**Test.** `TestForwarderThatIsStoppedUntilAfterTheReport` is expected to fail.
