# A relay's memory had the sizes and checksums of past frames

**Found by** an independent model, searching for leaks.

**Symptom.** One image gave the exact count of each of the last 79 s.

**Cause.** Receipts, line indexes and checksums went through `encoding/json`, whose garbage nobody erased.

**Fix.** They are formatted and parsed in erased buffers. A session hands its buffer to the writer instead of copying it.

**Failed attempts and wrong guesses.** After the first fix, the test still found a receipt in a signal's frame: the copy had left it in a vector register.

**Cost.** None.

**Tests.** `TestRelay` in `tests/erasure`.
