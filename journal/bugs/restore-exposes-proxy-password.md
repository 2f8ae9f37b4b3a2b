# A configuration with a proxy's password was readable by every user

**Found by** an independent model, testing the operator's tools, and another that tested the first fix.

**Symptom.** A `config.toml` with mode 0600 came back from a restore with mode 0644, and `init` wrote that mode from the start.

**Cause.** Every installed file got that mode.

**Fix.** `init`, `restore` and `node add` give mode 0600 to a configuration whose proxy has a user, or that follows a roster's URL, which can hold a token.

**Failed attempts and rejected options.** The first fix kept the original's mode, which `init` had never made private.

**Cost.** Only the node's user can read such a file.

**Tests.** `TestCopiesOfAConfigurationWithAPasswordArePrivate`, `TestInitMakesAConfigurationWithAPasswordPrivate`.
