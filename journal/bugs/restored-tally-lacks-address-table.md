# A restored or replaced node of the tally could not supply an address table

**Found by** an independent model, testing the operator's tools, and another that replaced a node.

**Symptom.** New relays were excluded, or every round was aborted, while `status` was clean.

**Cause.** A descriptor has only a large table's digest. The tally took tables from the files that it may sign and from its state directory, and a new node has neither for a missed or retired measurement.

**Fix.** The approval record names the measurements with tables that are in use or have an open round. A node keeps and loads their texts, fetches a missing one from any collector, and reports `catching_up` until then. The descriptor's digest verifies the text, and no approval is added.

**Failed attempts and rejected options.** Fetching tables from siblings alone would not help a restored tally, which has none.

**Cost.** Collectors can read each other's approved texts by digest; they are public files.

**Tests.** `TestRestoredTallyFetchesTheTablesOfItsOpenRoundsAndApprovesNothing`, `TestTallyServesATableThatItHasFetchedForAnOpenRound`.
