package simulation

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"errors"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/keyshare"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/vector"
)

type layerOrigin struct {
	process   *process
	noiseSeed [32]byte
	hasNoise  bool
	// firstWord is that of the layer's masks and noise.
	firstWord      uint64
	encapsulations []byte
}

// masker implements node.Masker, and remembers each layer's origin.
type masker struct{ *process }

func (m masker) CreateLayer(request *mask.LayerRequest, output vector.Vector) ([]byte, error) {
	layer := layerOrigin{process: m.process, noiseSeed: drawSeed(), hasNoise: request.Slice != nil}
	encapsulations, err := mask.CreateLayer(request, layer.noiseSeed, output)
	if err == nil {
		layer.encapsulations = encapsulations
		layer.firstWord = binary.LittleEndian.Uint64(output.Bytes())
		m.simulator.observations.layers[protocol.HashLayer(encapsulations)] = layer
	}
	return encapsulations, err
}

func drawSeed() (seed [32]byte) {
	_, _ = rand.Read(seed[:])
	return seed
}

// drawTallyNoiseSeed replaces the tally's derivation, and like it gives every run the same seed.
func (p *process) drawTallyNoiseSeed(id protocol.RoundID) [32]byte { return deriveTallyNoiseSeed(id) }

func deriveTallyNoiseSeed(id protocol.RoundID) [32]byte { return codec.HashValue(id) }

// subtractNoise returns the total of a published round without the included relays' slices and the collectors' top-ups.
func (s *simulator) subtractNoise(round *observedRound) vector.Vector {
	proposal := round.result.Proposal
	total, _ := vector.FromBytes(round.Shape, bytes.Clone(proposal.MaskedSum))
	for _, release := range round.result.Releases {
		maskSum, _ := vector.FromBytes(round.Shape, release.MaskSum)
		total.Subtract(maskSum)
	}
	// The counters are the published ones.
	counters := round.result.Totals.Counters
	for index, firstCounter := range round.ComputeSumLayout().FirstCounters {
		for bin := range round.Measurement.Statistics[index].GetBinCount() {
			total.GetCounters()[firstCounter+bin], counters = uint64(counters[0]), counters[1:]
		}
	}
	tallyNoise, _ := vector.FromBytes(round.Shape, bytes.Clone(proposal.MaskedSum))
	for _, digest := range proposal.ListEnrollments() {
		header := s.observations.enrollments[digest]
		report, _ := vector.FromBytes(round.GetShape(header.Roles), s.observations.findReport(digest).Vector)
		tallyNoise.Subtract(report)
		total.Subtract(s.redrawSlice(round, &header))
	}
	withheld := s.checkWithheldRoles(round)
	measurement.WithholdSegments(tallyNoise, withheld)
	s.checkTallyNoise(round, tallyNoise)
	total.Subtract(tallyNoise)
	if topUp := round.ComputeTopUp(round.roster.Roster, proposal); topUp != nil {
		s.statistics["results with top-up noise"]++
		for _, publicKey := range round.RoundKeys {
			total.Subtract(topUp.DrawNoise(round.Shape, s.rebuildKey(publicKey).DeriveNoiseSeed(proposal.ComputeSetDigest())))
		}
	}
	measurement.WithholdSegments(total, withheld)
	return total
}

// checkWithheldRoles returns the roles below their thresholds. No collector may disclose a word of their segments.
func (s *simulator) checkWithheldRoles(round *observedRound) (withheld roster.RoleSet) {
	thresholds, _ := round.GetThresholds(round.roster.Roster)
	for _, threshold := range thresholds {
		if round.result.Totals.GetCoverage(threshold.Role).IncludedCount < threshold.MinIncludedCount {
			withheld = withheld.Union(roster.RoleSet(cmp.Or(threshold.Role, "common")))
		}
	}
	if withheld != round.result.Totals.Withheld {
		s.reportViolation("enough noise", "%s withholds the roles %q, expected %q", round, round.result.Totals.Withheld, withheld)
	}
	s.statistics["results with a withheld role"] += min(len(withheld), 1)
	sums := [][]byte{round.result.Proposal.MaskedSum}
	for _, release := range round.result.Releases {
		sums = append(sums, release.MaskSum)
	}
	for collectorIndex, sum := range sums {
		cleared, _ := vector.FromBytes(round.Shape, bytes.Clone(sum))
		if measurement.WithholdSegments(cleared, withheld); !bytes.Equal(cleared.Bytes(), sum) {
			s.reportViolation("enough noise", "collector %d has disclosed its sum of the roles %q in %s", collectorIndex, withheld, round)
		}
	}
	return withheld
}

func (s *simulator) redrawSlice(round *observedRound, header *protocol.EnrollmentHeader) vector.Vector {
	for index, layer := range header.Layers {
		if origin := s.observations.layers[layer]; origin.hasNoise != (index == 0) {
			s.reportViolation("enough noise", "layer %d of %s has noise: %t", index, origin.process.name, origin.hasNoise)
		}
	}
	roles := round.roster.Relays[round.roster.Indexes[header.Relay]].Roles
	return protocoltest.DrawSlice(round.Round, roles, s.observations.layers[header.Layers[0]].noiseSeed)
}

// checkTallyNoise requires that the masked sum exceeds the included reports by exactly one top-up from the tally's seed.
func (s *simulator) checkTallyNoise(round *observedRound, actual vector.Vector) {
	expected := vector.New(round.Shape)
	round.AddTallyNoise(round.roster.Roster, round.result.Proposal.Inclusions, expected, deriveTallyNoiseSeed)
	if !bytes.Equal(actual.Bytes(), expected.Bytes()) {
		s.reportWrongTotal("the masked sum of %s is not the included reports plus the tally's top-up noise", round)
	}
}

// rebuildKey returns a round key from the files that its keeper has ever written.
func (s *simulator) rebuildKey(publicKey []byte) mask.RoundKey {
	var secrets [][]byte
	for _, content := range s.observations.keyFiles {
		var stored struct {
			Info   node.RoundKeyInfo
			Secret []byte
		}
		if codec.Decode(content, &stored) == nil && bytes.Equal(stored.Info.PublicKey, publicKey) {
			secrets = append(secrets, stored.Secret)
		}
	}
	secret, rebuildErr := keyshare.Rebuild(secrets...)
	key, err := mask.NewRoundKey(secret)
	if err = errors.Join(rebuildErr, err); err != nil {
		panic(err)
	}
	return key
}
