# Reviewed limits of the published figures

**Found by** an independent model, reading the journal for limits that followed a failing run. None was changed: each figure is true under an assumption that is stated beside it.

| How it shows | Cause | Why it stays |
|---|---|---|
| A source, relay or keeper that reports false numbers shifts a total. | Masked values carry no proof of their range. | Range proofs are a feature, and cannot show that a count is true. The README states the limit. |
| A majority of keepers can forge a summary, which a series accepts without `--verify-full`. | A summary has receipts, not the sums. | One lying keeper can already shift a total that verifies in full. Requiring every receipt would hide a published round while one keeper is down. |
| The network estimate's interval holds in 23 to 81% of rounds if weights or excluded relays differ from its assumptions. | Excluded relays' traffic is unknown. | No upper bound on it exists. The exact total and the lower end do not depend on the assumptions. |
| With 40% of the relays missing, a distinct count's sketch can saturate. | The missing relays' noise is topped up. | The result says `saturated`, so it is not silently wrong. |

**Checks that were relaxed before v0.2.0.** `no_descriptor` just after a node's fault is a true report. The simulation cannot place events within a tick, so it does not require a relay whose gap is within one of the limit.
The planted join without a promise is harmless for the reason in [tally replication](../tally-replication.md#two-proposers).

**Cost.** None, since nothing was changed.

**Test.** `internal/estimate` measures the interval's coverage in each case, and `tests/accuracy` the sketches.
