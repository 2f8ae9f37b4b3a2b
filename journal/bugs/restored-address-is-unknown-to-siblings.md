# Running siblings never learned the address of `restore --address`

**Found by** an independent model, testing the operator's tools.

**Symptom.** A keeper's node was restored at a new address beside two running nodes. The command exited with 0, the node joined no round, and the next failure stopped the rounds.

**Cause.** A keeper's node takes its own collector's addresses only from a sibling that it calls, since a thief of one disk can sign a record.

**Fix.** The command refuses the move if a running majority lacks the address, and names `node replace --address`.

**Not chosen.** Refusing beside any running sibling. One node of a vanished organization would then prevent the use of its deposit. A single sibling learns the address only from a further replacement at an address that it knows, or is replaced itself.

**Cost.** One request to each sibling.

**Test.** `TestRestoreRefusesAnAddressThatRunningSiblingsWouldNotLearn`.
