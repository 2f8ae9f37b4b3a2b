# A change to batch mode made a relay forget its daemon

Found by an independent model, testing the clients.

**How it showed.** A daemon restarted without reaching the socket, and the operator set `source_mode = "batch"`. The relay was included with 32 of 157 events, also in a round that had ended before the change.

**Cause.** The relay remembered only daemons beyond those that its configuration declared, and judged every open round by the present configuration.

**Fix.** It remembers the most daemons that have run at once, whatever is declared. A round needs at least the number that was required at its end.

**Cost.** Every relay with a daemon has the state file `source-count`. A change to batch mode, or a lower `source_count`, needs `kalcount reset-sources` too.

**Test.** `TestDaemonsAreRememberedWhenTheConfigurationDeclaresFewer`, `TestEndedRoundKeepsTheNumberOfDaemonsThatItNeeded`.
