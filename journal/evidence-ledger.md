# One ledger of evidence for closing and for catch-up

> **Partly replaced.** Abort votes no longer name unreachable keepers: [observations](reasons-of-lost-rounds.md) do.

## Problem

A round closes in five steps (propose, vote, release, store, learn of the majority), may abort instead, and any collector may
return with an old or empty disk between any two. A request type per step, plus a separate catch-up protocol, has a case for each
pair of step and lost state.

## Options

| Option | Outcome |
|---|---|
| One request per step, with a catch-up request at start-up (the starting design) | Catch-up is rarely run code. A keeper that missed an abort or a result while running needs a third mechanism. Not built. |
| Evidence that only accumulates, merged by one function (chosen) | Each collector describes what it holds in a fixed-size inventory, and receives the difference. The tally's `AdvanceRequest` pushes that difference, and polling pulls it. Catch-up is the first poll. |

## Details that took thought

- **A proposal enters a keeper's ledger only with keeper 0's vote.** If unvoted proposals spread, the proposal of a dead tally
  could block that of its replacement.
- **Receipts are signatures on the summary.** The majority that publishes a result has to be provable to keepers anyway. Signing
  the summary instead of the result's hash lets a reader verify ten years of totals without each round's roster and releases.
- **Abort votes name the keepers that were unreachable.** Naming those without an abort vote looked simpler, but the name would
  vanish when the keeper returned and aborted too.
- **A keeper that lost its sum aborts even under a certificate**, if the tally still needs its release. The starting design left
  such a round unconfirmed with nobody named. It is safe: that keeper has lost its disk, so it is in the minority that the model
  allows, and a majority of abort votes still contains a keeper that never released.
- **The outage test for extending the deadline** is the time since a majority of keepers have answered without a break. One
  measure covers a tally that was restarted, paused, cut off, or whose clock jumped.
- **Results are CBOR, not JSON.** Of about 1.3 MB, nearly half is binary vectors and digests, and the canonical form is needed for
  signatures anyway. `totals.json` is the readable view.
