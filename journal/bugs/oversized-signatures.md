# Oversized signatures held a result back until its expiry

**Found by** an independent model, reading the security rules.

**Symptom.** Three relays enrolled with signatures of 2 MB. After a restart the tally sent them in one batch above the keepers' limit, for ever.

**Cause.** The signature was the only field of an enrollment without a checked length.

**Fix.** `checkLayers` requires 64 bytes, so the number of layers bounds a batch's size.

**Cost.** None.

**Test.** `TestPartIsLogarithmicAndVerifiesOnlyUnchangedAtItsKeeper`, case "long signature".
