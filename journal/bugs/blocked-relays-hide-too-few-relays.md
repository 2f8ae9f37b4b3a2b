# `status` counts blocked relays as able to report

**Found by** an independent model, testing the operator's tools.

**Symptom.** With one of six relays blocked and one stopped, `status`, `/healthz` and the margin's metrics were clean until the deadline of a round that could not be published.

**Cause.** The forecast used the relays' flags alone.

**Fix.** `assessUnblockedRelays` clears the flags of each blocked relay without a report, for the node's problems, its metrics and the shortfall that keepers show. The list for `roster prune` keeps the flags, because a blocked relay is not absent.

**Cost.** None.

**Test.** `TestBlockedRelayDoesNotCountAsAbleToReport`.
