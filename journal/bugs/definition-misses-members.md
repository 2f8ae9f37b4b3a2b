# A bin gets other members and keeps its definition

**Found by** an independent model, testing the published figures.

**Symptom.** The bin `de` went from 6 to 54 million under one `definition`, after a table's labels were corrected. A new value `DE` had the like effect.

**Cause.** A table maps addresses to indexes, so new names in the same order keep its digest. Other spellings were ignored, although matching folds letter case.

**Fix.** A table's bin includes its index. A string's bin includes the listed strings that fold to the same text, in their order.

**Cost.** The digests of those bins differ from the ones that earlier releases printed, for all rounds alike.

**Test.** `TestDefinitionChangesWithTheMembersOfABin`.
