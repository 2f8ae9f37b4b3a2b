# `restore` dropped `round_key_directory`

Found by an independent model, testing the operator's tools.

**How it showed.** New keys went to the main disk, and expired ones stayed on the volume. With a link instead, `node add` gave the new node the old one's directory.

**Cause.** A path inside the node's directory was taken for the default, after following links.

**Fix.** A path inside the directory is kept as a relative one. A backup names the target of a link; a new node gets a directory of its own. Both commands print where the keys go.

**Cost.** None.

**Test.** `TestRestoreKeepsTheVolumeOfTheRoundKeys`.
