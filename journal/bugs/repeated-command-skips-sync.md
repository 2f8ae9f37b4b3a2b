# A repeated command reported success for a file that was not durable

Found by a model, reading the commands for power loss.

**How it showed.** `approve` failed, or was killed, between a rename and the sync of its directory. The repetition that its error advises said "latest approval already" and synced nothing, so a power loss could still undo the approval or withdrawal.

**Cause.** A command that found its effect in place took it for durable.

**Fix.** Every command that succeeds under the node's lock syncs the directories of the approvals and of the membership. The removal of the mark of a restore is synced too.

**Cost.** Two syncs per command.

**Test.** `TestRepeatedCommandSyncsWhatAFailedOneHasRenamed`.
