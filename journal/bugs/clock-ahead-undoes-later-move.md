# One command with a clock that was ahead undid a later move

**Found by** an independent model, testing the operator's tools.

**Symptom.** `restore --address` ran with a clock an hour ahead. When a successor later moved that keeper, the node signed its old address again, and rounds stopped.

**Cause.** A node keeps an address whose record is later than a move that its backup lacked. It read the record's version as a date, and versions only rise.

**Fix.** While a move is still to come, the node stores the highest version that it has. No record up to that one counts as later than the move.

**What remains.** If the node learns of the move only after its start, the version's date is still all that orders the two. `restore --address` corrects the address.

**Test.** `TestAddressWithAFutureVersionDoesNotUndoALaterMove`.
