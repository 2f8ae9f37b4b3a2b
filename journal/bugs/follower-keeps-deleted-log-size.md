# The follower kept the size of a deleted log

**Found by** an independent model, testing the clients.

**Symptom.** After a rotated log was deleted, one image of `send --follow` still gave that round's count to within one event, until the next rotation.

**Cause.** It kept the whole status of each closed file, to tell it from a new file with the same inode.

**Fix.** It keeps the inode, the birth time and the modification time. The fingerprints of the last four files stay: each hashes the size with up to 64 KiB of the log, whose heartbeats have random milliseconds.

**Cost.** On a file system without birth times, a `touch` of a rotated file makes it look new, which costs the round.

**Test.** `TestSendKeepsNothingDerivedFromReceivedFrames`, with a rotated log.
