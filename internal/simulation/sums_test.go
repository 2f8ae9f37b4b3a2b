package simulation

import (
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

const ballotDirectory = "ballots/"

func decodeBallot(content []byte) (ballot protocol.Ballot, hasSum bool) {
	err := codec.Decode(content, &ballot)
	return ballot, err == nil && len(ballot.MaskSum) > 0
}

// recordReadableSum requires that a keeper's disks only ever give the sum for one proposal of a descriptor. The sums for
// two would differ by single relays' masks.
func (s *simulator) recordReadableSum(keeper *collector, ballot protocol.Ballot) {
	descriptor := ballot.Evidence.Proposal.Descriptor
	if earlier, found := keeper.readableProposals[descriptor]; found && earlier != ballot.Proposal {
		s.reportViolation("one sum", "the disks of %s give the sums for two proposals of round %s", keeper.name, convertTick(ballot.Evidence.Round))
	}
	if keeper.readableProposals == nil {
		keeper.readableProposals = map[codec.Digest]codec.Digest{}
	}
	keeper.readableProposals[descriptor] = ballot.Proposal
}

// checkWrittenBallot covers each disk by itself, also that of a replaced node, at any time.
func (p *process) checkWrittenBallot(content []byte) {
	ballot, hasSum := decodeBallot(content)
	if !hasSum {
		return
	}
	if nodetest.CanDecryptSum(ballot, nil, p.listKeyFiles(ballot.Evidence.Round)...) {
		p.simulator.recordReadableSum(p.collector, ballot)
	}
	p.recheckErasure(ballot.Evidence.Round)
}

// checkStoredSums covers the disks of all nodes together, once their keeper has voted or aborted.
func (s *simulator) checkStoredSums(keeper *collector, id protocol.RoundID) {
	var ballots []protocol.Ballot
	var keyFiles [][]byte
	for _, h := range keeper.nodes {
		keyFiles = append(keyFiles, h.listReadableShares(id)...)
		for _, content := range h.disk.image[ballotDirectory+id.String()] {
			if ballot, hasSum := decodeBallot(content); hasSum {
				ballots = append(ballots, ballot)
			}
		}
	}
	for _, ballot := range ballots {
		if nodetest.CanDecryptSum(ballot, ballots, keyFiles...) {
			s.recordReadableSum(keeper, ballot)
		} else {
			s.statistics["unreadable ballots after a vote"]++
		}
	}
}
