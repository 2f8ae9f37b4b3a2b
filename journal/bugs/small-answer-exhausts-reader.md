# An answer of 58 KB exhausts the memory of results and verify

**Found by** an independent model, testing the limits on input.

**Symptom.** A compressed list of 20 million empty rounds, or an unsigned summary with 25 million empty filters, crashed both commands within 3 GiB.

**Cause.** Both were decoded whole before any check, at 50 to 200 times their size.

**Fix.** The list is checked element by element, and so are an element's outages. A summary's receipts are checked before its descriptor is decoded.

**Not chosen.** A limit on the elements of one CBOR value. A large roster needs millions, which at 200 bytes each are still a gigabyte.

**Cost.** The list is scanned twice.

**Tests.** `TestListOfEmptyElementsIsRefusedAtTheFirst`, `TestSummaryWithoutReceiptsIsNotDecoded`.
