# The tally's memory keeps single reports and audit shares after their round

**Found by** an independent model, testing privacy.

**Symptom.** Two grace periods after the result, one image of a node had up to 128 relays' audit shares and 33 whole reports. The keepers could unmask those.

**Cause.** Decoded requests, the messages between nodes and a shard's successive sums stayed in freed memory. Pools and each connection's TLS input buffer kept further copies alive.

**Fix.** The tally runs with the relay's heap setting, which overwrites freed objects, and collects garbage when it discards a round and when a recording ends. Pooled buffers are cleared on release. Each new TLS record clears the input buffer, which still holds the previous record's plaintext.

**Not chosen.** Erasing each copy by hand: the difference of two sums is a report too, and the next copy would be forgotten. Keeping the slice of crypto/tls to clear it right after a frame: a Go release that pools that buffer would then corrupt other connections.

**Wrong guess.** The first test waited up to a minute for the fragments to disappear, and passed without the fix, since other data overwrote them after 59 s. It now searches once, two rounds after the cleanup.

**Cost.** The collector writes every freed object, and runs four more times per round. The heap is erased only on Linux on amd64 and arm64.

**Tests.** `TestReportsLeaveTheTallysMemoryWithTheirRound`, `TestAuditSharesReachNoDiskAndLeaveTheKeepersMemory`.
