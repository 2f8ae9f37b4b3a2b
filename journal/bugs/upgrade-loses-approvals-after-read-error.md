# One failed listing in an upgrade deleted the approvals

**Found by** an independent model, testing the operator's tools.

**Symptom.** The first command after an upgrade from v0.1.0 to v0.3.0 got EIO from one listing of `approved/`, and exited with 0. The pending approvals were lost, and from v0.1.0 and v0.2.0 a retired measurement was approved again.

**Cause.** `ListPaths` ignored the error. The conversion found no earlier approval, wrote its record, listed the directory again, and deleted the old files.

**Fix.** `ListPaths` returns the error, so the conversion fails and the next command repeats it. The check for a lost record fails too.

**Cost.** None.

**Test.** `TestOnlyAMissingDirectoryIsListedAsEmpty`.
