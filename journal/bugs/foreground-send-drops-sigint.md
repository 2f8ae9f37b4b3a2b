# Open: in a terminal's foreground, `send` drops a SIGINT that was meant for it alone

**Found by** an independent model, testing the clients.

**Symptom.** In tmux, or a container with a terminal, `kill -INT` or `kill -QUIT` to `send --continuous` never reached the daemon. The stop hung, and the SIGKILL after it cost the round.

**Cause.** The terminal signals the daemon too, and a second Ctrl-C makes many daemons quit at once. Go does not show a signal's sender, so `send` took each of the two for the terminal's.

**Failed attempt.** We put [the supervisor](../send-supervisor.md) into the foreground group, and let it drop only a signal that it had got itself ([patch](../experiments/supervisor-in-foreground-group.patch)).
An independent model showed that a SIGKILL of that group then ends the supervisor too. A worker with its own session and without the lock escaped, and the relay was included with 80 of 160 events. That is worse, so we undid it.

**Not built.** A third process in that group could witness the signal in place of the supervisor.

**Meanwhile**, stop such a daemon with SIGTERM or Ctrl-C.

**Test.** `TestSignalToSendAloneReachesTheDaemonInATerminalsForeground`, which is expected to fail.
