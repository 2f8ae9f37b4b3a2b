package main

import (
	"context"
	"crypto/rand"
	"encoding"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"github.com/cloudflare/circl/vdaf/prio3/sumvec"
	"golang.org/x/sync/errgroup"

	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/testnet/traffic"
)

const (
	prio3ValueBits = 48
	// prio3ChunkLength was faster than 310, the square root of the number of bits in a report.
	prio3ChunkLength = 377
	// prio3BallastSizePerCore keeps the cores from waiting for each other's garbage collections.
	prio3BallastSizePerCore = 32 << 20
)

// prio3Figures holds the medians per report of the library calls alone, while coreCount cores each run them.
type prio3Figures struct {
	aggregatorCount, reportCount, coreCount int
	shard, leader, helper                   time.Duration
	uploadBytes                             int
}

// sumCollectorSeconds returns the time of all aggregators for one report.
func (p prio3Figures) sumCollectorSeconds() float64 {
	return p.leader.Seconds() + float64(p.aggregatorCount-1)*p.helper.Seconds()
}

// The indexes of benchmark.prio3. With all cores busy Prio3 runs under the conditions of the workload's bursts.
const (
	prio3TwoAggregators = iota
	prio3OneCore
	prio3AllCores
	prio3RunCount
)

func (b *benchmark) measurePrio3(context.Context) error {
	vectors := b.countVectors(b.scaleCount(20, 3))
	keeperCount := b.plan.Network.KeeperCount
	b.prio3 = make([]prio3Figures, prio3RunCount)
	b.prio3[prio3TwoAggregators] = prio3Figures{aggregatorCount: 2, coreCount: 1}
	b.prio3[prio3OneCore] = prio3Figures{aggregatorCount: keeperCount, coreCount: 1}
	b.prio3[prio3AllCores] = prio3Figures{aggregatorCount: keeperCount, coreCount: runtime.GOMAXPROCS(0)}
	for index := range b.prio3 {
		figures := &b.prio3[index]
		if err := figures.measureReports(vectors); err != nil {
			return fmt.Errorf("%d aggregators on %d cores: %w", figures.aggregatorCount, figures.coreCount, err)
		}
	}
	return nil
}

// measureReports aggregates all vectors on each of p.coreCount cores.
func (p *prio3Figures) measureReports(vectors [][]uint64) error {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(p.coreCount))
	defer runtime.KeepAlive(make([]byte, p.coreCount*prio3BallastSizePerCore))
	runs := make([]prio3Run, p.coreCount)
	var group errgroup.Group
	for index := range runs {
		group.Go(func() error { return runs[index].aggregateVectors(vectors, p.aggregatorCount) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	var shardTimes, leaderTimes, helperTimes []time.Duration
	for _, run := range runs {
		shardTimes = append(shardTimes, run.shardTimes...)
		leaderTimes = append(leaderTimes, run.leaderTimes...)
		helperTimes = append(helperTimes, run.helperTimes...)
	}
	p.shard = findMedian(shardTimes)
	p.leader = findMedian(leaderTimes)
	p.helper = findMedian(helperTimes)
	p.reportCount, p.uploadBytes = len(shardTimes), runs[0].uploadBytes
	return nil
}

// countVectors returns the counters, in round 1 of the workload, of the first vectorCount relays that have events.
func (b *benchmark) countVectors(vectorCount int) (vectors [][]uint64) {
	model := traffic.NewModel(b.plan)
	round := b.buildRound()
	classifier := round.NewClassifier(measurement.AllRoles)
	touched := make([]uint64, round.Measurement.GetSketchWordCount())
	var line []byte
	for relayIndex := 0; relayIndex < len(b.plan.Relays) && len(vectors) < vectorCount; relayIndex++ {
		counters := make([]uint64, round.Measurement.GetCounterCount())
		for eventIndex := range model.CountEvents(relayIndex) {
			generated := model.Generate(relayIndex, 1, eventIndex)
			line = generated.AppendJSON(line[:0])
			_ = classifier.CountEvent(line, counters, touched, nil) // A malformed line is counted in rejected_events.
		}
		if model.CountEvents(relayIndex) > 0 {
			vectors = append(vectors, counters)
		}
	}
	return vectors
}

// prio3Run plays the clients and every aggregator. Aggregator 0 is the leader.
type prio3Run struct {
	*sumvec.SumVec
	verifyKey                            sumvec.VerifyKey
	aggregates                           []sumvec.AggShare
	shardTimes, leaderTimes, helperTimes []time.Duration
	uploadBytes                          int
}

// aggregateVectors adds one report per vector, and checks the aggregate.
func (r *prio3Run) aggregateVectors(vectors [][]uint64, aggregatorCount int) (err error) {
	expected := make([]uint64, len(vectors[0]))
	r.SumVec, err = sumvec.New(uint8(aggregatorCount), uint(len(expected)), prio3ValueBits, prio3ChunkLength, []byte("benchmark"))
	if err != nil {
		return err
	}
	rand.Read(r.verifyKey[:])
	for range aggregatorCount {
		r.aggregates = append(r.aggregates, r.AggregateInit())
	}
	for _, counters := range vectors {
		if err := r.addReport(counters); err != nil {
			return err
		}
		for index, value := range counters {
			expected[index] += value
		}
	}
	actual, err := r.Unshard(r.aggregates, uint(len(vectors)))
	if err == nil && !slices.Equal(*actual, expected) {
		err = errors.New("the aggregate differs from the sum of the vectors")
	}
	return err
}

func (r *prio3Run) addReport(counters []uint64) error {
	var nonce sumvec.Nonce
	parameters := r.Params()
	randomness := make([]byte, parameters.RandSize())
	rand.Read(nonce[:])
	rand.Read(randomness)
	start := time.Now()
	publicShare, inputShares, err := r.Shard(counters, &nonce, randomness)
	r.shardTimes = append(r.shardTimes, time.Since(start))
	if err != nil {
		return err
	}
	count := len(inputShares)
	times := make([]time.Duration, count)
	states := make([]*sumvec.PrepState, count)
	shares := make([]sumvec.PrepShare, count)
	uploads := []encoding.BinaryMarshaler{&publicShare}
	for index := range count {
		start = time.Now()
		state, share, err := r.PrepInit(&r.verifyKey, &nonce, uint8(index), publicShare, inputShares[index])
		if err != nil {
			return err
		}
		times[index] = time.Since(start)
		states[index] = state
		shares[index] = *share
		uploads = append(uploads, &inputShares[index])
	}
	start = time.Now()
	message, err := r.PrepSharesToPrep(shares)
	times[0] += time.Since(start)
	if err != nil {
		return err
	}
	for index := range count {
		start = time.Now()
		output, err := r.PrepNext(states[index], message)
		if err != nil {
			return err
		}
		r.AggregateUpdate(&r.aggregates[index], output)
		times[index] += time.Since(start)
	}
	r.leaderTimes = append(r.leaderTimes, times[0])
	r.helperTimes = append(r.helperTimes, times[1:]...)
	r.uploadBytes = 0
	for _, upload := range uploads {
		data, marshalErr := upload.MarshalBinary()
		r.uploadBytes = r.uploadBytes + len(data)
		err = errors.Join(err, marshalErr)
	}
	return err
}

func findMedian(durations []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(durations))[len(durations)/2]
}
