package protocol

// AddsDisputes reports whether p differs from earlier only by a longer list of disputed relays.
func (p *Proposal) AddsDisputes(earlier *Proposal) bool {
	amended := *earlier
	amended.Disputed = p.Disputed
	return len(p.Disputed) > len(earlier.Disputed) && amended.ComputeDigest() == p.ComputeDigest()
}
