# A killed `init`, `node add`, `keygen` or `network export` left partial output

Found by an independent model, testing the operator's tools.

**How it showed.** A directory with the identity key and no membership, or an empty file, had the final name, and the same command was then refused.

**Cause.** Only [`backup` and `restore`](interrupted-restore-leaves-partial-directory.md) wrote under another name first.

**Fix.** `config.CreateFile` and `config.CreateDirectory` do so for every command, and sync before and after the output gets its name, which also covers a power loss. A repetition removes what the killed command has left, since that may hold a key.
Every new file of a command that runs as root gets the owner of its directory there, as the manual says. The same tester had found that `backup` and `keygen` did not.

**Cost.** None. `init relay --count` can stop between two complete directories, and [its repetition](interrupted-relay-set-cannot-be-repeated.md) adds the rest.

**Test.** `TestKilledCommandLeavesWholeOutputOrNone`, `TestPowerLossLeavesACommandRepeatableAndApprovesNothingElse`, `TestFileGetsItsNameOnlyWhenComplete`, `TestRootLeavesEveryFileToTheNodesUser`.
