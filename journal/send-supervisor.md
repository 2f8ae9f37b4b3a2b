# A supervisor between `send` and its command

**Problem.** Seven findings had one cause: `send -- COMMAND` treated being a parent as a detail. See [a daemon that outlives it](bugs/daemon-outlives-killed-send.md),
[failures in the wrong round](bugs/orphan-failure-costs-wrong-round.md) and [what the daemon inherits](bugs/daemon-starts-unlike-a-service.md).

**Design.** `send` starts a second process of its executable in a new process group, and that starts the command. A socket joins the two. It carries signals one way,
exit statuses the other way, and its end shows that `send` has gone. The supervisor is the subreaper, so its children are exactly the command and that command's orphans.

**Options.**

| Option | Why not |
|---|---|
| `Pdeathsig` alone | Linux clears it at each change of credentials. It stays, for the kill of both processes. |
| The daemon's process ID in the run directory, for the next `send` to signal | The socket's group can write there, and could have a privileged `send` signal any process. |
| The daemon inherits the run file's `flock` | A producer goes on without that lock by design, and it needs a writable descriptor. An open file description lock is independent of it, and can be shared, so two orphans are noticed too. |
| A lock that only the daemon holds | Daemons close unknown descriptors, and Python's subprocesses never get them. So the supervisor holds it too, until the daemon and each orphan that may have its output have ended. |
| The supervisor drains the output after the end of `send`, and waits for its end | We built this first. A daemon that ignores SIGTERM, and used to end at its next failed write, then ran for ever, and no round counted. |
| `send` as the subreaper, with a list of the children that it had at its start | That misses their orphans, and those of a container's health checks. |
| The command as its own group's leader | `setsid` would fail in it, and `setsid(1)` would fork. It shares the supervisor's group instead. |
| Giving the terminal to the command's group | Ctrl-Z would leave `send` in the way of the shell, and a script's background job would take the terminal from it. In the foreground, the command stays in the group of `send`, and [a witness](bugs/foreground-send-drops-sigint.md) tells the group's signals from its own. |
| Dropping a signal that the supervisor gets too, to make `KillMode=mixed` needless | `killall kalcount` would then never reach the daemon. |

**Cost.** A further process per command, which wakes five times a second. FreeBSD has the signal, but no lock and no subreaper. The lock alone [did not suffice](bugs/old-daemon-escapes-lock.md).
