# A restore made a private configuration readable

**Found by** an independent model, testing the operator's tools.

**Symptom.** A `config.toml` with mode 0600 and a proxy's password came back with mode 0644.

**Cause.** Every installed file got that mode.

**Fix.** A copy keeps the configuration's mode. Earlier backups give every member mode 0600, so a restored configuration without a URL that can hold a secret gets 0644, as before.

**Cost.** After a restore from such a backup, only the node's user can read a configuration with a password.

**Tests.** `TestCopiesKeepAPrivateConfigurationWithAPasswordPrivate`.
