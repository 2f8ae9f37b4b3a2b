# A restored relay could not find a tally that had changed

Found by an independent model, testing the operator's tools.

**How it showed.** It was excluded from every later round.

**Cause.** Successors and the tally's nodes were only in `state/schedule`.

**Fix.** The relay also keeps them in `learned-network`, which a backup holds.

**Rejected designs.** Rewriting `network.toml` would fail where it is read-only or shared, and would break its endorsements.

**Cost.** One file, written when the collectors change.

**Test.** `TestRelayWithoutItsStateFindsTheTallysLaterNodes`, `TestRelayBackupHoldsTheLearnedNetwork`.
