# Open: a copy of the tally that runs beside it can sign a second proposal

Found by a model, while fixing [the tally's amnesia](second-proposal-after-tally-amnesia.md).

**How it shows.** Two tallies run at once, or one is a memory snapshot of the other. One has run since before the round's end, has enough reports, and then hears from no relay that has consented to the other. At the last voting time it proposes without consent, or earlier if its own relays meet the thresholds.
If the other has proposed another set and all keepers are dishonest, the difference shows single relays' counts. With three nodes, the same takes a copy of one node and a partition that lasts until then.

**Two executions.** The first tally sees the same as when it is alone and its relays have died after their confirmed reports. The second sees the same as when the first has lost its disks for good. The manual promises a result in each case.

**Attempt.** Removing the proposal without consent is a change of one condition, and loses every round whose surviving relays stay below the thresholds until the expiry, with all of its confirmed reports.
The reproduction `second-proposal-after-tally-disk-loss` needs that proposal: it cuts every relay off after its confirmation, and requires a first result. So do the promise check's `confirmed_reports_outlive_node_*`. The other 13 reproductions that were run held. It was not landed.
It would not close the case entirely either. Two tallies that have not restarted each need only m consents, so 2m - n colluding relays and a partition would still give two sums. Only a full quorum for every run excludes that.

**Narrowed.** One relay that shows the other tally's commitment stops the proposal without consent.

**Test.** `TestCopyOfTheTallyMakesNoSecondProposal`, expected to fail.
