# After one change of collectors, the tally refused later network files

Found by an independent model, testing the operator's tools.

**How it showed.** It refused a keeper's proposal to remove a lost collector, and any new address. No round ran.

**Cause.** It required the file to hold the endorsements that relays need. A keeper has only those up to its own, and a new address invalidates them.

**Fix.** The tally keeps the endorsed form of such generations in `approved/.endorsed-network.toml`, and gives that to relays.

**Cost.** One file.

**Test.** `TestTallyInstallsAKeepersProposalAndKeepsEarlierEndorsements`, `TestTallyInstallsANewAddressAndKeepsTheEndorsements`.
