# A keeper that started with its clock ahead erased its audit shares

**Found by** an independent model, testing the collectors.

**Symptom.** A keeper restarted before its vote with its clock two days ahead, and reached the others 3 s later. The round was published, but the keeper had no audit record of it.

**Cause.** The recorder compared the round's expiry with the node's own clock, which no collector had confirmed yet. The worker gives each share only once.

**Fix.** Shares expire by the same time as round keys: the agreed one, or after two sync timeouts without it, the earliest clock that has answered.

**Cost.** A node that starts after the expiry can keep shares for two sync timeouts, as it does the key from which they follow.

**Tests.** `TestStartWithTheClockAheadErasesNoShare`; `TestSharesExpireAlthoughNoCollectorConfirmsTheTime` guards the limit.
