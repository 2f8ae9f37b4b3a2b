# A signal to the witness hides the next one to `send`

**Open.** **Found by** an independent model, testing [the witness](foreground-send-drops-sigint.md).

**Symptom.** In a terminal's foreground, the `signal-witness` process alone gets a signal, and `send` gets the same one within 2 s. The daemon gets neither. A further signal reaches it, but a SIGKILL in its place costs the round. No total is wrong.

**Cause.** Each process sees what it sees after one signal to the whole group, which the daemon would have got by itself.

**Not chosen.** With a shorter expiry, a stall of `send` would double a signal to the group, which makes many daemons quit at once. Comparing the senders needs `si_pid`, which Go does not expose, and one script can send both. Nothing was built.

**Test.** `TestSignalToTheWitnessHidesNoneThatSendGetsJustAfterwards`, expected to fail.
