# A removed collector's key stayed valid

**Found by** an independent model, reading the security rules.

**Symptom.** Long after its last round, one request of 32 MiB from a removed keeper's key ended a running keeper.

**Cause.** `IsCollector` accepted a key of any generation.

**Fix.** A key is admitted while one of its generations has a round to come or a last one that has not expired, and a tally's also while one of its rounds has no outcome. After that it has a relay's limits and 16 KiB, and can only read the time and, 12 times per poll, the public evidence.

**Not chosen, or failed.** Refusing the key in the handshake would leave a former tally without a confirmed time, and it would stop passing the successor on to relays that return late. The first fix gave it only the time. Its site then answered 503 for ever, which `TestSuccessorCopiedOverDescribedRound` caught. The second kept every key of a round without an outcome, which a keeper that is gone for good always leaves, as an independent model showed. Such a keeper also lacks the successor, so the answers now tell it that it is removed, and it answers 503. [A later rule](former-collector-denies-rounds.md) has replaced that flag.

**Cost.** A former collector catches up more slowly.

**Test.** `TestKeyOfARemovedCollectorEndsWithItsLastRound`, `TestKeeperThatIsRemovedWhileDownLosesItsKeyAndDeniesNoRound`.
