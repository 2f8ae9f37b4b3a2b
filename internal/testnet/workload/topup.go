package workload

// DeriveTopUpSeed returns the seed of one collector's top-up noise in the round that starts at roundStart. The tally
// has the index 0, and the keepers follow.
func DeriveTopUpSeed(seed, roundStart int64, collectorIndex int) [32]byte {
	return DeriveSeed(seed, "top-up", roundStart, collectorIndex)
}
