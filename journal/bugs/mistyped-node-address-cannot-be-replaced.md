# A node added with another name of an existing one could not be replaced

Found by an independent model, testing the operator's tools.

**How it showed.** `node replace` called it running, and `node add` passed its guard.

**Cause.** Any answer with the collector's key counted.

**Fix.** The answer names its slot.

**Cost.** None.

**Test.** `TestAnswerOfAnotherSlotIsNoRunningNode`.
