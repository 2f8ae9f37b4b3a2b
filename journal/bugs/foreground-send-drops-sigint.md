# In a terminal's foreground, `send` dropped a SIGINT that was meant for it alone

**Found by** an independent model, testing the clients.

**Symptom.** In tmux, or a container with a terminal, `kill -INT` or `kill -QUIT` to `send --continuous` never reached the daemon. The stop hung, and the SIGKILL after it cost the round.

**Cause.** The terminal signals the daemon too, and a second Ctrl-C makes many daemons quit at once. Go does not show a signal's sender, so `send` took each of the two for the terminal's.

**Fix.** In the foreground, [the supervisor](../send-supervisor.md) is in the same process group. It drops such a signal only if it has got one itself, and the command is still in that group.

**Cost.** A signal to `send` alone is passed on 0.2 s late there. One that is sent to both processes by name is still dropped.

**Tests.** `TestSignalToSendAloneReachesTheDaemonInATerminalsForeground`, `TestCtrlCReachesTheDaemonOnce`.
