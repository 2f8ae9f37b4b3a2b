# The Python example changed its input, and died without a goodbye

Found by an independent model, testing the clients.

**How it showed.** As a program, it counted lines with a repeated field or a fraction, and lost valid lines with non-ASCII text. SIGINT, SIGTERM or a deeply nested line cost the round of the relay's daemon.

**Cause.** It parsed and encoded each line again, and handled neither signals nor a `RecursionError`.

**Fix.** It forwards each line's bytes, and the relay validates them. A signal or a read error ends it with a goodbye. The SOCKS example handles SIGHUP and SIGPIPE too.

**Cost.** None.

**Test.** `TestProgramForwardsLinesUnchangedAndSaysGoodbyeAfterASignal`.
