# A relay decoded the body of an unsigned descriptor

Found by an independent model, reviewing the design.

**How it showed.** In a unit test, a body of 1 MB from a node that the relay had left made it allocate 458 MB.

**Cause.** That path parsed a descriptor, to compare revisions, before it checked the signatures.

**Fix.** It verifies first.

**Cost.** One more check of the signatures on a rare path.

**Test.** `TestUnsignedDescriptorIsNotDecoded`.
