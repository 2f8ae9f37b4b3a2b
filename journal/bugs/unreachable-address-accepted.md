# Commands accepted an address that no host can reach

Found by an independent model, testing the operator's tools.

**How it showed.** `0.0.0.0`, an empty host and port 0 were signed. An address that was not UTF-8 left a `membership.toml` with which the node could not start.

**Cause.** Public addresses had the checks of listeners.

**Fix.** Commands validate new addresses, and read back the text that they write. Installed files load as before.

**Cost.** None.

**Test.** `TestCommandsRefuseAnAddressThatNoHostCanReach`.
