# A daemon's stall was charged up to 1 s more than documented

**Found by** an independent model, reproducing earlier notes.

**Symptom.** A stall of 5.7 s excluded a relay whose limit was 4 s plus 2 s.

**Cause.** A frame covered 2 s, and began up to 1 s before the stall.

**Fix.** A frame covers 3 s if the relay has run throughout.

**Failed attempts and wrong guesses.** Raising the limit for every frame would have widened the unnoticed revert of a machine. That pauses the relay too, so it keeps its bound.

**Cost.** A daemon alone that is restored from an image while it is disconnected can lose 1 s more.

**Tests.** `TestDaemonsStallIsFreeForTwoSecondsWheneverItBegins`.
