# A restored relay whose event socket was in a subdirectory did not start

Found by an independent model, reading `restore`.

**How it showed.** With `event_socket = "run/events.sock"`, the restored configuration named the old absolute path, whose directory was gone.

**Cause.** Only a socket directly in the node's directory moved with it.

**Fix.** Any socket inside that directory moves with it, as the round keys do, and `restore` creates its subdirectory.

**Failed attempt.** The first version worked only with an absolute `--dir`, as an independent model showed.

**Cost.** None. The subdirectory has mode 0755 less the umask; the socket's own mode restricts access.

**Test.** `TestRestoreCreatesTheSubdirectoryOfTheEventSocket`.
