# An unsigned answer of the roster's server could end a collector

**Found by** an independent model, testing the stated limits; another found the byte order mark, and a third read the missing deadline.

**Symptom.** 200 MiB of zeros ended a keeper with 512 MiB. A served roster with a byte order mark was refused, unlike the same file. A trickling source could hold a poll for 32 hours. A backup of 2 MB made `restore` take 1.2 GiB.

**Cause.** The poller read the whole answer before it looked at the signature, in code that differed from that for a path. `restore` read each member whole.

**Fix.** Both sources go through one decoder into `roster.VerifySignature`, which checks the first line and then hashes the rest. The poller keeps at most 8 MiB meanwhile, and reads a larger file again once its signature has verified. A download has 5 minutes. `restore` streams each member to its file.

**Failed attempts and rejected options.** A temporary file would let the server fill the volume of the node's state.

**Cost.** A roster above 8 MiB, which is about 50,000 relays, is downloaded twice per poll.

**Tests.** `TestSourceWithoutTheSigningKeyTakesLittleMemory`, `TestServedRosterIsDecodedLikeAFile`, `TestDownloadOfARosterHasADeadline`, `TestRestoreHoldsNoMemberInMemory`.
