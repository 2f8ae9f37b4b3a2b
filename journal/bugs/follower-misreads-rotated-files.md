# The follower reads a shredded log, and sends an old plain one too late

**Found by** two independent models, testing the sources and following up earlier fixes.

**Symptom.** A rotation with `compress` and `shred` excluded 5 of 6 relays, although the compressed file had every line. A follower that was down during a rotation sent an old uncompressed file after a newer compressed one,
within the frame that the rotation had divided.

**Cause.** The follower trusted its open descriptor for the rest of a rotated file, which `shred` overwrites. It ranked every compressed file before every plain one.
The Python example also took the shredding of its rotated file for a truncation.

**Fix.** The follower keeps each plain file's first bytes, and compares them after each read. `shred` starts there, so an unchanged start proves the read intact. Otherwise it continues at the same offset in the
compressed file with that start. It also reads at once when a rotation shows, which is all that helps without a kept file. New files among which one is compressed are ordered by their first heartbeats.
The Python example reopens before it compares the size.

**Not chosen.** Reading early alone is a race, which a paused follower loses. Always preferring the compressed copy would drop what a daemon writes before it reopens the log.
Modification times do not order the files, because a compressor need not keep them.

**Cost.** 64 KiB per open file, and a read of 512 bytes per block. With `shred` and `rotate 0`, unread lines can still be destroyed, which excludes the relay.

**Tests.** The shredding cases and "plain file that is older than a compressed one" of `TestHealthyLogCountsExactly`, `TestLogrotateAndKilledFollowersKeepRelaysInTheirRound`, `TestShreddingOfTheRotatedLogIsNoLoss`.
