# During a re-key, one host's wrong clock confirmed itself

**Found by** an independent model, testing the fixes.

**Symptom.** The old and the new process of a keeper ran on one host, which restarted with its clock a day ahead. They answered each other first, and the old one erased all its keys.

**Cause.** Every key of every unexpired generation had a vote, and two votes that agree confirm the time.

**Fix.** Only the votes of one generation count together. A failed start now also waits for a confirmation if the only clocks that answer show the expiry, instead of taking any one collector's word.

**Cost.** A former collector needs the answers of two others to confirm its time.

**Tests.** `TestOldAndNewKeyOfACollectorConfirmNoTime`.
