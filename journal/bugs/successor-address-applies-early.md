# A successor's address applied from its endorsement

Found by an independent model, testing the operator's tools.

**How it showed.** Every round until its start was lost.

**Cause.** Collectors and relays took a key's address from the latest generation.

**Fix.** `Chain.FindCollector` gives that of the generation in force, for collectors, relays and commands. A collector whose signed list of nodes would override the new address refuses to endorse.

**Cost.** None.

**Test.** `TestSuccessorsAddressAppliesFromItsStart`, in the ledger and the relay.
