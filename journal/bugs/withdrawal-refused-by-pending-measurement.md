# A pending measurement prevented the withdrawal of the roster that it needs

**Found by** an independent model, testing the operator's tools.

**Symptom.** Approving the roster in use again failed with "it lists 0 bridge relays", and rounds then used the distrusted roster.

**Cause.** Every file was checked against the latest approval of the other kind.

**Fix.** For a file that is in use or pending, a failed check is a warning: repeating such an approval permits nothing new.

**Cost.** None.

**Tests.** `TestPendingMeasurementDoesNotPreventTheWithdrawalOfItsRoster`.
