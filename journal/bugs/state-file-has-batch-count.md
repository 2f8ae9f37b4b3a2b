# A relay stored the number of its batches

**Found by** an independent model, searching for leaks.

**Symptom.** With a job per event, the checkpoint and the report's file had the exact count.

**Cause.** The IDs were padded with zeros.

**Fix.** The first commit adds up to 511 random IDs that look committed, whose number is not kept. A file is filled to a multiple of 1,536 with further ones, from a seed that stays in memory, so two files of one run have the same padding.

**Failed attempts and wrong guesses.** A ring of random slots would hide the number perfectly, but forgets undecided IDs and cannot take up an ID after a crash. A tester of the fix found that a resumed set has a known size, so its growth in memory was the count. A resumed round now gets further random IDs.

A later lead was that copies of the real IDs stay in the heap, and tell them from the random ones. The relay's collection of its garbage every 3 s already ends that: without it all of 40 IDs had a second copy after 30 s.

**Cost.** 4.5 KB more per stored round. A file still bounds the number to within about 1,500, and an image of the memory to within 511.

**Tests.** `TestStoredBatchIDsHideTheirNumber`, `TestBatchIDsInMemoryHideTheirNumber`, `TestRelayKeepsNoSecondCopyOfABatchID`.
