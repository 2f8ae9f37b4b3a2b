# A healthy collector's status had `"problems": null`

**Found by** an independent model, testing the operator's tools.

**Symptom.** A script that iterates over the list failed exactly when the collector was healthy.

**Cause.** An empty concatenation is a nil slice.

**Fix.** A report encodes its lists as arrays, whoever builds it.

**Cost.** None.

**Test.** `TestEmptyListsAreEncodedAsArrays`.
