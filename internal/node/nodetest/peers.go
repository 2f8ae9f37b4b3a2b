package nodetest

import (
	"fmt"
	"math"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/vector"
)

// The network of NewPeers. Relays below ExitCount are exits. A set needs all exits and RelayCount-1 relays.
const (
	KeeperCount = 3
	RelayCount  = 8
	ExitCount   = 4
	// RoundID is a multiple of every round_duration that the tests use.
	RoundID protocol.RoundID = 1_800_000_000
)

// The counters of smallMeasurement are exit_streams and then the bins of rejected_events. Every relay has both, and only
// an exit has the sketch. The noise_fraction is so low that no published set gets top-up noise.
const smallMeasurement = `
schedule = {round_duration = "60s", report_grace = "10s", publish_timeout = "60s"}
privacy = {epsilon = 0.3, delta = 1e-11, min_included_fraction = 0.85, min_role_fraction = 0.6, max_colluding_fraction = 0.25, noise_fraction = 0.5}
statistic = [{name = "exit_streams", event = "exit_stream", user_bound = 1, expected_total = 1000}]
distinct = [{name = "clients", event = "guard_connection", role = "exit", field = "client", epsilon = 0.5, bits = 1024, expected_total = 100}]
`

// Peers holds every private key of a small network, so that a test can play any node, honestly or not.
type Peers struct {
	*protocoltest.Builder
	// RoundKeys is indexed by keeper. It is an array, so that a copy of Peers can replace elements.
	RoundKeys [network.MaxKeeperCount]*RoundKeys
}

// NewPeers returns a network of KeeperCount keepers with rounds of one minute.
func NewPeers(t testing.TB) *Peers { return NewPeersWithKeepers(t, KeeperCount) }

// NewPeersWithKeepers is NewPeers for another number of keepers.
func NewPeersWithKeepers(t testing.TB, keeperCount int) *Peers {
	p := &Peers{Builder: protocoltest.NewBuilder("test", keeperCount, RelayCount)}
	var err error
	p.Measurement, err = measurement.Parse("small.toml", []byte(smallMeasurement))
	assert.RequireNoError(t, err)
	for index := range RelayCount {
		p.Roster.Relays[index].Roles = GetRelayRoles(index)
	}
	for index := range p.RoundKeys {
		p.RoundKeys[index] = new(RoundKeys)
	}
	return p
}

// BuildSettings returns settings that approve the current Measurement and Roster.
func (p *Peers) BuildSettings() *node.Settings {
	return &node.Settings{
		Generations:  p.Generations,
		Measurements: []node.Approved[*measurement.Measurement]{node.ApproveMeasurement(p.Measurement)},
		Rosters:      []node.Approved[*node.Roster]{node.ApproveRoster(p.Roster)},
	}
}

// GetTallyKey returns the private key of the first generation's tally.
func (p *Peers) GetTallyKey() identity.PrivateKey { return p.Keys[p.Generations[0].Tally.PublicKey] }

// GetKeeperKey returns the private key of a keeper of the first generation.
func (p *Peers) GetKeeperKey(index int) identity.PrivateKey {
	return p.Keys[p.Generations[0].Keepers[index].PublicKey]
}

// GetRelayKey returns the private key of a relay. The roster does not list an index of RelayCount or more.
func GetRelayKey(index int) identity.PrivateKey {
	return protocoltest.NewKey(fmt.Sprintf("relay-%d", index))
}

// GetRelayRoles returns the roles that the roster gives a relay.
func GetRelayRoles(index int) roster.RoleSet {
	if index < ExitCount {
		return roster.GuardAndExit
	}
	return roster.Guard
}

// GetRoundKey returns a keeper's public key for round id under Measurement, and creates the key if there is none.
func (p *Peers) GetRoundKey(t testing.TB, keeperIndex int, id protocol.RoundID) []byte {
	times := protocol.ComputeTimes(id, p.Measurement.Schedule)
	infos, _ := p.RoundKeys[keeperIndex].List()
	for _, info := range infos {
		if info.Times == times {
			return info.PublicKey
		}
	}
	info, err := p.RoundKeys[keeperIndex].Create(node.KeyID{Times: times}, nil)
	assert.RequireNoError(t, err)
	return info.PublicKey
}

// DraftDescriptor returns a valid descriptor with usable round keys.
func (p *Peers) DraftDescriptor(t testing.TB, id protocol.RoundID) protocol.Descriptor {
	descriptor := p.BuildRound(t, id).Descriptor
	for index := range descriptor.RoundKeys {
		descriptor.RoundKeys[index] = p.GetRoundKey(t, index, id)
	}
	return descriptor
}

// SignDescriptor signs descriptor, which need not be valid, with the key of every collector.
func (p *Peers) SignDescriptor(descriptor protocol.Descriptor) protocol.SignedDescriptor {
	signed := protocol.SignedDescriptor{Body: codec.Encode(descriptor)}
	round := protocol.Round{Scope: protocol.NewScope(p.Generations, descriptor.Round), Digest: codec.HashBytes(signed.Body)}
	for _, collector := range round.Network.ListCollectors() {
		signed.Signatures = append(signed.Signatures, round.SignDescriptor(p.Keys[collector.PublicKey]))
	}
	return signed
}

// SignRound is SignDescriptor for a valid descriptor.
func (p *Peers) SignRound(t testing.TB, descriptor protocol.Descriptor) *protocol.Round {
	round, err := protocol.VerifyDescriptor(p.Generations, p.SignDescriptor(descriptor))
	assert.RequireNoError(t, err)
	return round
}

// Contribution is a relay's enrollment with the report that belongs to it.
type Contribution struct {
	Enrollment protocol.Enrollment
	Report     *protocol.Report
}

// BuildContribution returns a noiseless contribution in which the first counter is 1<<relayIndex.
func BuildContribution(t testing.TB, round *protocol.Round, relayIndex, layerCount int) *Contribution {
	key := GetRelayKey(relayIndex)
	roles := GetRelayRoles(relayIndex)
	enrollment := protocol.Enrollment{Header: protocol.EnrollmentHeader{Descriptor: round.Digest, Relay: key.Public(), Roles: roles, IsSeal: true}}
	masked, layer := vector.New(round.GetShape(roles)), vector.New(round.GetShape(roles))
	masked.GetCounters()[0] = 1 << relayIndex
	masked.SetChecksums()
	for range layerCount {
		encapsulations, err := Masker{}.CreateLayer(round.NewLayerRequest(&enrollment.Header, false), layer)
		assert.RequireNoError(t, err)
		masked.Add(layer)
		enrollment.AddLayer(encapsulations)
	}
	report := round.SignReport(key, round.SignEnrollment(key, &enrollment), masked.Bytes())
	return &Contribution{enrollment, report}
}

// BuildSeal returns the enrollment of the seal that follows parent.
func BuildSeal(t testing.TB, round *protocol.Round, relayIndex int, parent protocol.Enrollment) protocol.Enrollment {
	seal := BuildContribution(t, round, relayIndex, protocol.SealLayerCount).Enrollment
	seal.Header.Ancestors = protocol.NewEnrollmentChain(&parent.Header, parent.Header.ComputeDigest())
	round.SignEnrollment(GetRelayKey(relayIndex), &seal)
	return seal
}

// BuildContributions returns one contribution per listed relay.
func BuildContributions(t testing.TB, round *protocol.Round) (contributions []*Contribution) {
	for index := range RelayCount {
		contributions = append(contributions, BuildContribution(t, round, index, 1))
	}
	return contributions
}

// BuildProposal returns the tally's signed proposal. contributions is indexed by relay, and nil excludes one.
func (p *Peers) BuildProposal(round *protocol.Round, contributions []*Contribution) *protocol.Proposal {
	sum := vector.New(round.Shape)
	proposal := &protocol.Proposal{Descriptor: round.Digest, Inclusions: make([]protocol.Inclusion, len(contributions)), MaskedSum: sum.Bytes()}
	for index, contribution := range contributions {
		if contribution != nil {
			proposal.Inclusions[index] = protocol.Included
			proposal.Enrollments = append(proposal.Enrollments, contribution.Report.Enrollment[:]...)
			report := vector.New(round.GetShape(contribution.Enrollment.Header.Roles))
			copy(report.Bytes(), contribution.Report.Vector)
			sum.Add(report)
		}
	}
	p.SignWithConsents(round, proposal, math.MaxUint64)
	return proposal
}

// SignWithConsents signs proposal, and attaches the consent of each relay that has a bit in relayBits, modulo 64.
func (p *Peers) SignWithConsents(round *protocol.Round, proposal *protocol.Proposal, relayBits uint64) {
	commitment := round.ComputeCommitment(p.GetTallyKey(), proposal)
	consents := protocol.Consents{}
	relayCount := max(len(proposal.Inclusions), RelayCount)
	for index := range relayCount {
		if relayBits>>(index%64)&1 != 0 {
			consents[index] = protocol.SignConsent(GetRelayKey(index), round.ID, commitment)
		}
	}
	round.AttachConsents(p.GetTallyKey(), proposal, consents.Encode(nil, relayCount))
	round.SignProposal(p.GetTallyKey(), proposal)
}

// SignForKeepers returns a list, indexed by keeper, with the result of sign for each member of signers.
func SignForKeepers[Signed any](p *Peers, signers protocol.KeeperSet, sign func(identity.PrivateKey) Signed) []Signed {
	signed := make([]Signed, len(p.Generations[0].Keepers))
	for index := range signed {
		if signers.Has(index) {
			signed[index] = sign(p.GetKeeperKey(index))
		}
	}
	return signed
}

// SignVotes returns the votes of signers for the proposal with the given digest.
func (p *Peers) SignVotes(scope protocol.Scope, proposal codec.Digest, signers protocol.KeeperSet) []protocol.Signature {
	return SignForKeepers(p, signers, func(key identity.PrivateKey) protocol.Signature { return scope.SignVote(key, proposal) })
}

// SignAborts returns the abort votes of signers.
func (p *Peers) SignAborts(scope protocol.Scope, signers protocol.KeeperSet) []protocol.Abort {
	return SignForKeepers(p, signers, func(key identity.PrivateKey) protocol.Abort {
		abort := protocol.Abort{Cause: protocol.AbortExpired}
		scope.SignAbort(key, &abort)
		return abort
	})
}

// AddParts adds a keeper's parts to its accumulator and returns its tags.
func (p *Peers) AddParts(t testing.TB, round *protocol.Round, keeperIndex int, enrollments ...protocol.Enrollment) []mask.Tag {
	parts := make([]mask.Part, len(enrollments))
	for index, enrollment := range enrollments {
		parts[index] = mask.Part{Enrollment: enrollment.Header.ComputeDigest(), Encapsulations: enrollment.Encapsulations}
		for layerIndex := range enrollment.Header.Layers {
			parts[index].Contexts = append(parts[index].Contexts, enrollment.Header.ComputeContext(layerIndex))
		}
	}
	tags, err := p.RoundKeys[keeperIndex].Add(node.KeyID{Times: round.Times}, buildMaskScope(round, keeperIndex), parts)
	assert.RequireNoError(t, err)
	return tags
}

// SumMasks returns a keeper's sum of masks over enrollments whose parts have been added.
func (p *Peers) SumMasks(t testing.TB, round *protocol.Round, keeperIndex int, enrollments []codec.Digest) []byte {
	sum, err := p.RoundKeys[keeperIndex].Sum(node.KeyID{Times: round.Times}, buildMaskScope(round, keeperIndex), codec.Digest{}, enrollments, nil)
	if err != nil || len(sum.Missing) > 0 {
		t.Fatalf("Sum returned error %v and %d missing enrollments", err, len(sum.Missing))
	}
	return sum.Vector
}

// RemoveMasks returns the vector of a contribution's report without the masks of all keepers, in the shape of a sum.
func (p *Peers) RemoveMasks(t testing.TB, round *protocol.Round, contribution *Contribution) vector.Vector {
	report, err := vector.FromBytes(round.GetShape(contribution.Enrollment.Header.Roles), contribution.Report.Vector)
	assert.RequireNoError(t, err)
	plain := vector.New(round.Shape)
	plain.Add(report)
	for index := range round.RoundKeys {
		p.AddParts(t, round, index, contribution.Enrollment.ExtractPart(index))
		masks, err := vector.FromBytes(round.Shape, p.SumMasks(t, round, index, []codec.Digest{contribution.Report.Enrollment}))
		assert.RequireNoError(t, err)
		plain.Subtract(masks)
	}
	return plain
}

func buildMaskScope(round *protocol.Round, keeperIndex int) mask.Scope {
	return mask.Scope{Descriptor: round.Digest, KeeperIndex: keeperIndex, Shape: round.Shape}
}
