# A repeated `init relay --proxy` left the bridge without a proxy

**Found by** three independent models, testing the sources, the tools and ordinary input.

**Symptom.** The second command exited with 0 and stored nothing, and the bridge connected to the tally directly. An empty `--proxy` or `proxy = ""` did the same.

**Cause.** The repeated command compared a hand-written list of five settings.

**Fix.** `Config.RequireSettings` compares every key that the template's encoding has, so a new flag cannot be left out. Its error omits a proxy's URL. An empty proxy is an error. A new relay with the role `bridge` needs `--proxy`, unless the tally is on a loopback address, to which a connection reveals nothing.

**Failed attempts and rejected options.** Refusing the repeated `init` of an existing bridge would stop a container whose proxy is set in `config.toml`, and hide nothing. Requiring `--network` of `roster sign`, which the same review proposed, was rejected: another network's roster exceeds the limits of change and waits for a person, a follower refuses an unnamed roster after a named one, and the flag is documented as optional.

**Cost.** A configuration with `proxy = ""` no longer loads.

**Tests.** `TestRepeatedInitRefusesAProxyThatTheNodeLacks`, `TestInitRefusesAnEmptyProxy`, `TestEmptyProxyIsRefused`, `TestNewBridgeOfARemoteTallyNeedsAProxy`.
