# A replaced file with the same size and modification time was not reloaded

Found by an independent model, testing the operator's tools.

**How it showed.** Links into a store with constant times moved to a lower epsilon, and rounds kept the higher one.

**Cause.** The fingerprint had only the size, the modification time and the mode.

**Fix.** It also has the device, the inode and the change time.

**Cost.** None.

**Test.** `TestFingerprintChangesWithAFileOfEqualSizeAndTime`.
