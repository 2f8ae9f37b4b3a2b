# Readers could not verify a re-keyed tally's results after an export

**Found by** an independent model, testing the operator's tools.

**Symptom.** `verify` failed with the first network file, because the descriptors carried generation 2 with exported addresses, which void its endorsements.

**Cause.** Collectors compared only the latest generation's endorsements, so the new tally never fetched the valid form of an earlier one.

**Fix.** They compare every successor whole, addresses included, since a void form has the same signatures.

**Failed attempts and rejected options.** Writing the endorsed forms to the file of `network endorse` would give a new collector addresses that may be dead.

**Cost.** One request to each node whose file differs, per change.

**Tests.** `TestNodeNoticesAnotherFormOfAnEarlierGeneration`.
