# `approve` had no effect if the first file was gone

Found by an independent model, testing the operator's tools.

**How it showed.** It wrote the file as the first, and so oldest, approval.

**Cause.** It tested for the first file, and not for an empty log.

**Fix.** Only an empty log gets a first file.

**Cost.** None.

**Test.** `TestApprovalTakesEffectWithoutTheFirstFile`.
