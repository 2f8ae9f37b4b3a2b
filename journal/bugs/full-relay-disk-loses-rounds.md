# One operator's full disk cost every round

**Found by** an independent model, testing the closing of rounds under disk faults.

**How it showed.** Three of 10 relays had their state on a volume that filled. Every later round expired with `relays: 10 reported, 6 needed; consents: 1 missing`. With those relays killed, every round was published.

**Cause.** A relay reports with a full disk, but shows only a stored consent, and replacing the file `consents` needs free space. The other 7 were neither a quorum nor all included relays.

**Fix.** The file is padded to 16 KiB, which holds the longest history, and is [written at every start](consent-space-is-not-reserved.md). If replacing it fails for lack of space or quota, the relay overwrites it in place.
It still shows a consent only once that is durable. A torn file fails its checksum, and the relay then [gives no consent](corrupt-consents-give-second-consent.md) in the rounds that have started.

**Cost.** 16 KiB written per round. A power loss in an overwrite corrupts the file. A disk that refuses the overwrite too [can still cost rounds](unwritable-relay-disk-costs-rounds.md).

**Test.** `TestRelayWithAFullDiskConsentsToOneCommitment`, `TestFullDiskHoldsTheLongestConsentHistory`, `TestOverwriteKeepsTheInodeAndTheSize`. The full disk of `TestRelayShowsOnlyAStoredConsent` is now a copy-on-write one, so that every write still fails.
