# In a terminal's foreground, `send` dropped a SIGINT that was meant for it alone, and doubled a group's SIGTERM

**Found by** an independent model, testing the clients.

**Symptom.** In tmux, or a container with a terminal, `kill -INT` or `kill -QUIT` to `send --continuous` never reached the daemon. The stop hung, and the SIGKILL after it cost the round.
A SIGTERM or SIGHUP to the whole group, as from the shell's `kill %1`, reached the daemon twice.

**Cause.** There the daemon shares the process group of `send`, and a second signal makes many daemons quit at once. Go does not show a signal's sender, so `send` guessed the target from the signal's number.

**Failed attempt.** We put [the supervisor](../send-supervisor.md) into the foreground group, and let it drop only a signal that it had got itself ([patch](../experiments/supervisor-in-foreground-group.patch)).
An independent model showed that a SIGKILL of that group then ends the supervisor too. A worker with its own session and without the lock escaped, and the relay was included with 80 of 160 events. That is worse, so we undid it.

**Fix.** In a terminal's foreground, a third process in the group records its signals. A signal is dropped only if that *witness* has got it, the supervisor has not, and the command is still in the group.
The second condition covers `pkill kalcount`, which misses the daemon. The witness has no other task, so its end changes no total: `send` then passes on every signal.

**Regression**, found by an independent model. Both processes kept one signal of each number until it was asked for. A loop with one `kill` per kalcount process then lost 20 of 120 signals, and a SIGTERM to the witness hid the next one to `send`.
The witness now forgets a signal after 1 to 2 s in which `send` has run, and the supervisor counts its own. Those do not expire, because a surplus only doubles a later signal to the group.

**Not chosen.** `si_code` from `signalfd`. Go's runtime unblocks the fatal signals in each of its threads, and `si_code` is the same for `kill` to a process and to its group.

**Cost.** A further process in a terminal's foreground. A signal to the group before the witness has started, in the command's first milliseconds, arrives twice. If it ends the witness, so do the later ones. So does one for each earlier signal to the supervisor. A signal to `send` within 2 s of one to the witness alone [is dropped](signal-to-witness-hides-next.md).

**Tests.** `TestEachSignalReachesTheDaemonOnceInATerminalsForeground`, `TestEarlierSignalToTheWitnessHidesNoneToSend`, `TestRepeatedSignalsToEachProcessReachTheDaemon`. `TestCtrlCReachesTheDaemonOnce` now waits for heartbeat 1, which follows the witness's start. Another model made `send` pass on every signal, and it failed.
