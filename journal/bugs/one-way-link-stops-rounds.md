# Rounds stopped while a restarted keeper could not ask for its commands

**Found by** an independent model, testing [the fix for disk images](disk-image-undoes-withdrawal.md), whose regression it was.

**Symptom.** A restarted keeper could not dial the tally, had a round trip over 3 s to it, or the tally could not read its file of IDs. Once all approved a file, or a successor was pending, no round was described. No status named the cause.

**Cause.** The keeper offered a file that it would not sign, so the tally drafted with no other. With a pending successor it refused the present generation's drafts too. The request had a command's fixed timeout.

**Wrong guess.** That a descriptor needs the same links. It needs only the tally's calls to the keepers.

**Fix.** After one sync timeout the node offers only the files in use, and `status` says why, with the last error. Only the first rounds of a successor that is not committed wait longer. The request has the sync timeout.

**Tests.** `TestRoundsGoOnWhileAKeeperCannotAskForItsCommands` and `TestCommittedSuccessorRunsWhileAKeeperCannotAskForItsCommands`.
