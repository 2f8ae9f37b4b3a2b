# One disk of a keeper obtains the round key from a running node

**Verdict: open**, by a model that checked the argument for a limit. The inputs differ. In the test the holder of the disk is not at the slot's address, and gets the share all the same. An operator who moves a disk can also run a command on a sibling's machine, which a thief cannot, so no offline secret is needed.

**Rule that would fix it** (not built). A node seals a share only to a recipient key that it has fetched from the slot's address, and changes that address only on its own operator's command.

Found by a model, reading the threat model. Open.

**How it shows.** Whoever has one node's disk, and reaches a running sibling before the vote, polls it as that node and gets its pieces. With the tally's help, and if no other keeper is honest, that unmasks the round's reports.

**Cause.** A keeper's nodes share its identity key, which is on each disk, and a node needs a sibling's pieces after every restart.

**Tried or rejected.** A sibling could seal its pieces only to a key that it has fetched from the slot's address. The identity key also signs the list of addresses, so its holder would first move the slot, as `kalcount node replace` does. A key per node is on the same disk.

**Why it is not fixed.** Take one execution in which the operator moves a dead machine's disk to another host and starts it, and one in which a thief does. The siblings get the same messages in both, and in the first the round needs that node. Telling them apart takes a secret that is on no node's disk, such as an operator's offline key or a hardware module. Until then, encrypt the disks, and re-key the collector after a theft.

**Cost of a remedy.** With a secret that the operator keeps offline, no node could move or be replaced without that operator, and each keeper would have one more key to lose. It would also be a new feature, with new formats for the membership and for backups.

**Test.** Expected to fail: `TestOneDiskObtainsNoKeyFromARunningSibling`.
