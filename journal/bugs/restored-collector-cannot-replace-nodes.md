# After a restore, `node replace` used the backup's list of nodes

Found by an independent model, testing the operator's tools.

**How it showed.** It refused the dead nodes, shrank a tally of five to three, or had no effect after a command with a fast clock.

**Cause.** It read only `membership.toml`.

**Fix.** `node add` and `node replace` take the latest of that file, the state directory's record and the other collectors' answers. A node also installs a later list that it learns from another collector. A replicated keeper [takes only the version](one-disk-obtains-share.md#what-the-check-found) from those.

**Rejected designs.** Ordering lists by length would make relays keep a longer list that v0.2.0 has already shrunk.

**Cost.** The commands wait up to 3 s for a collector that does not answer.

**Test.** `TestRestoredNodeReplacesNodesOfTheListInForce`.
