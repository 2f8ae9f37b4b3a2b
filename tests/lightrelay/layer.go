package lightrelay

import (
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/vector"
)

// computeSlots bounds the relays that create masks at once. Thousands of runnable goroutines would delay
// the others' timers and reads by seconds, which separate machines do not.
var computeSlots = make(chan struct{}, max(runtime.GOMAXPROCS(0)/2, 1))

// ComputeValue returns what a relay adds to the last counter of the common segment, which is the last published one.
func ComputeValue(relayIndex int) int64 { return int64(relayIndex+1) * int64(relayIndex+1) }

// CheckTotals returns the indexes in relays of those that result excludes. It fails unless the counters are the sum of the
// others' values, which requires a round without a top-up.
func CheckTotals(result *protocol.Result, relays []roster.Relay) (excludedIndexes []int, err error) {
	inclusions := map[string]protocol.Inclusion{}
	for index, listed := range result.Roster.Relays {
		inclusions[listed.Name] = result.Proposal.Inclusions[index]
	}
	counters := result.Totals.Counters
	expected := make([]int64, len(counters))
	for index, listed := range relays {
		if inclusions[listed.Name] == protocol.Included {
			expected[len(expected)-1] += ComputeValue(index)
		} else {
			excludedIndexes = append(excludedIndexes, index)
		}
	}
	if !slices.Equal(counters, expected) {
		err = fmt.Errorf("the totals are %v, expected zeros and then %d", counters, expected[len(expected)-1])
	}
	return excludedIndexes, err
}

type layer struct {
	encapsulations []byte
	masked         vector.Vector
}

// verifiedRounds maps the signatures of a descriptor to a func() (*protocol.Round, error) that verifies only once.
var verifiedRounds sync.Map

// verifyDescriptorOnce lets the relays of a process share each round. Its tally is honest.
func verifyDescriptorOnce(generations network.Generations, signed protocol.SignedDescriptor) (*protocol.Round, error) {
	getRound, _ := verifiedRounds.LoadOrStore(codec.HashValue(signed.Signatures), sync.OnceValues(func() (*protocol.Round, error) {
		return protocol.VerifyDescriptor(generations, signed)
	}))
	return getRound.(func() (*protocol.Round, error))()
}

// schedulePreparations moves the masks of the rounds in status out of their enroll windows.
func (p *process) schedulePreparations(status *protocol.Status) {
	for index, signed := range status.Descriptors {
		round, err := verifyDescriptorOnce(p.Settings.Generations, signed)
		if err != nil {
			p.Exit(err)
		}
		request := round.NewLayerRequest(&protocol.EnrollmentHeader{Descriptor: round.Digest, Relay: p.Key.Public(), Roles: status.Roles[index]}, true)
		getLayer := sync.OnceValues(func() (layer, error) { return p.computeLayer(request) })
		if _, isScheduled := p.prepared.LoadOrStore(request.Context, getLayer); !isScheduled {
			// CreateLayer returns the error.
			time.AfterFunc(time.Until(round.GetEnrollTime())-p.PreparationLead, func() { _, _ = getLayer() })
		}
	}
}

// CreateLayer blocks for the rounds after LastRound.
func (p *process) CreateLayer(request *mask.LayerRequest, output vector.Vector) ([]byte, error) {
	if p.LastRound != 0 && request.RoundStart > int64(p.LastRound) {
		<-p.ctx.Done()
		return nil, p.ctx.Err()
	}
	getLayer := func() (layer, error) { return p.computeLayer(request) }
	if prepared, isPrepared := p.prepared.LoadAndDelete(request.Context); isPrepared {
		getLayer = prepared.(func() (layer, error))
	}
	created, err := getLayer()
	copy(output.Bytes(), created.masked.Bytes())
	return created.encapsulations, err
}

// computeLayer replaces the noise by the relay's value.
func (p *process) computeLayer(request *mask.LayerRequest) (created layer, err error) {
	computeSlots <- struct{}{}
	defer func() { <-computeSlots }()
	created.masked = vector.New(request.Shape)
	noiseless := *request
	noiseless.Slice = nil
	created.encapsulations, err = mask.CreateLayer(&noiseless, [32]byte{}, created.masked)
	if request.Slice != nil {
		counts := vector.New(request.Shape)
		common, _, _, _ := counts.GetSegment(string(roster.Common))
		common[len(common)-1] = uint64(ComputeValue(p.Index))
		counts.SetChecksums()
		created.masked.Add(counts)
	}
	return created, err
}
