# An interrupted `backup` or `restore` left partial output under the final name

Found by an independent model, testing the operator's tools.

**How it showed.** The repeated command was refused, and the partial directory started.

**Cause.** Both wrote in place, and cleaned up only after an error.

**Fix.** Both write under a hidden name, and rename.

**Cost.** A kill leaves the hidden file or directory, which holds the identity key with mode 0600.

**Test.** `TestRestoredDirectoryAppearsOnlyWhenComplete`.
