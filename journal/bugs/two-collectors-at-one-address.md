# `network create` accepted two collectors at one address

Found by an independent model, testing the operator's tools.

**How it showed.** The command succeeded with a network that can describe no round, since only one key answers at an address.

**Cause.** Addresses were compared within one collector, and with the previous generation, but not within a generation.

**Fix.** `network create` and `network propose` refuse an entry with another collector's address. So do `node add` and `node replace`, which a second independent model found missing. Installed files load as before. Two names of one host are not detected.

**Cost.** None.

**Test.** `TestTwoCollectorsCannotGetOneAddress`, `TestNodeCannotGetTheAddressOfAnotherCollector`.
