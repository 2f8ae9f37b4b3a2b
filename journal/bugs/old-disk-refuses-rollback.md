# A collector on an old disk refuses a recent return to an earlier file

> Fixed by [approvals as a compare-and-swap](../approval-compare-and-swap.md), which replace the mechanism below. The file version in the descriptor tells the two executions apart. `TestNodeRetiresWhatTheRoundsThatItHasMissedHaveRetired` asserts it.

Found by the model that wrote [the replay of missed rounds](restore-revives-retired-approval.md), and shown on real processes by an independent model.

**How it shows.** Round r uses S, all collectors approve the earlier A again, and round r + 1 uses A. One collector's whole directory is then reverted to before that approval. It keeps S and refuses A, so no round is described until its operator approves A again.
It takes a revert within four rounds of the last round with S, and no sibling that has the approval. After more rounds with A, or after `restore`, the node adopts A.

**Cause.** A descriptor does not say what its signers knew, so the order of rounds is not the order of signatures.

**Two executions.** In the other, nobody has approved A again. The tally had round r + 1 signed with A, then round r with S, and withheld the first until this node restarted. In both, the node holds the approvals A and S, has S in use, and fetches the same descriptor, byte for byte.
It must sign A in the first. In the second that revives a file which its operator has seen retired, such as one with a higher epsilon.

**Attempts.**

- Adopting the latest round's file at every start fixes this test. It fails `TestRestartRevivesNoFileOfALaterRoundThatWasSignedEarlier`, the second execution: a plain restart then revives A and drops S. An honest tally also signs in that order, when it revises round r.
- Approving both files until four more rounds have decided, which was not built, serves an honest tally in both executions. It still lets a restart revive A in the second.

**Limit of the rule.** It does not make a dishonest tally leave A. That tally need only never describe S, or deliver the later round first. It can also outlast the four rounds by withholding round r itself, or wait for a `restore`.

**Cost of a remedy.** Each descriptor would name the latest round that its signers had applied, and a keeper would sign only after applying it. That changes the signed format and its verifiers, and makes each description wait for the previous descriptor to reach a majority of every keeper's nodes.
Without it, the revert has lost one command, and the operator repeats it.

**Test.** `TestNodeRetiresWhatTheRoundsThatItHasMissedHaveRetired`, whose case "rollback between pending files" is expected to fail without a restore.
