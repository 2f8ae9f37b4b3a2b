# A signed roster of one network was followed in another

Found by the model that wrote [following](../followed-rosters.md), reading its own design.

**How it showed.** With one maintainers' key for two networks, whoever controls the source could serve the other network's roster, within the limits of change.

**Cause.** The signature covered only the time and the CSV.

**Fix.** `roster sign --network`, which the manual's command has, puts the digest of the first generation into the signed text. A collector refuses another network's roster, and once its latest approval names the network, also one that names none.
To v0.2.0 the line is a comment. The flag is not required, because maintainers' scripts must keep working.

**Cost.** None.

**Test.** `TestRosterOfAnotherNetworkIsNotFollowed`.
