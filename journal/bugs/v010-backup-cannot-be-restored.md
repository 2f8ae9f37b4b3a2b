# A backup whose measurement needed a correction could not be restored

Found by an independent model, testing the operator's tools.

**How it showed.** `restore` failed, and deleted the directory with the identity key.

**Cause.** It required settings that load.

**Fix.** It requires the key, the configuration and the network file, and names an approval that needs a correction.

**Cost.** None.

**Test.** `TestRestoreKeepsAMeasurementThatNeedsACorrection`.
